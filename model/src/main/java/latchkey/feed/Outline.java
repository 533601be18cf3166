package latchkey.feed;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.policy.Grant;
import latchkey.wire.Codec;
import latchkey.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * What some deltas take away, in far fewer bytes than their {@link Notice}s. What they only give
 * may be left out, and what would be long is replaced by doubts. So whoever enforces the notices,
 * and refuses what is in doubt, permits nothing that the deltas forbid.
 */
@Since(6)
record Outline(List<Notice> notices, List<Doubt> doubts) {
  static final Codec<Outline> CODEC = Codec.of(Outline.class);

  static final Outline NONE = new Outline(List.of(), List.of());

  /** More devices of one change are told by the groups that they leave, or by their names. */
  private static final int MOST_REGROUPED = 100;

  /** A change's gifts of one kind are kept up to this many, since one may replace what is lost. */
  private static final int MOST_GIFTS = 100;

  /** More devices of one change and one region are told by that region. */
  private static final int MOST_NAMES = 2000;

  /** A record that was left out has no enrolment, and what a new one ends is among the marks. */
  static Outline wholeOf(Notice notice) {
    List<Edit> rules = only(notice.rules(), it -> !(it instanceof Edit.PutEnrolment));
    return new Outline(
        List.of(
            new Notice(
                notice.index(),
                notice.marks(),
                rules,
                notice.regrouped(),
                notice.moved(),
                notice.taken())),
        replacedEnrolments(notice));
  }

  /** A first enrolment ends nothing, and so has no mark. */
  private static List<Doubt> replacedEnrolments(Notice notice) {
    if (notice.rules().isEmpty()) {
      return List.of();
    }
    var marked = new HashSet<>(Mark.revokedBy(notice.marks()));
    var doubts = new ArrayList<Doubt>();
    for (Edit edit : notice.rules()) {
      if (edit instanceof Edit.PutEnrolment(String name, _)
          && marked.contains(Subject.principal(name))) {
        doubts.add(new Doubt(Doubt.Kind.ENROLMENT, name));
      }
    }
    return doubts;
  }

  /** What this notice takes from that estate, and perhaps the few gifts that may make up for it. */
  static Outline lossesOf(Notice notice, Estate before, boolean withGifts) {
    int mostGifts = withGifts ? MOST_GIFTS : 0;
    Set<Doubt> doubts = new LinkedHashSet<>(replacedEnrolments(notice));
    Function<String, @Nullable Device> named = before.devices()::get;
    List<Notice.Groups> leaving = only(notice.regrouped(), it -> !left(it, before).isEmpty());
    List<Notice.Groups> rekeyed = only(notice.regrouped(), it -> !it.sealedSecrets().isEmpty());
    Set<Notice.Groups> regrouped = new LinkedHashSet<>();
    List<Notice.Groups> joining = only(notice.regrouped(), it -> left(it, before).isEmpty());
    if (joining.size() <= mostGifts) {
      regrouped.addAll(joining);
    }
    if (leaving.size() <= MOST_REGROUPED) {
      regrouped.addAll(leaving);
    } else {
      leaving.forEach(
          it -> left(it, before).forEach(group -> doubts.add(new Doubt(Doubt.Kind.GROUP, group))));
    }
    if (rekeyed.size() <= MOST_REGROUPED) {
      regrouped.addAll(rekeyed);
    } else {
      fewInTheirRegions(rekeyed.stream().map(Notice.Groups::device).toList(), named, doubts)
          .forEach(it -> doubts.add(new Doubt(Doubt.Kind.DEVICE, it)));
    }
    List<String> moved = fewInTheirRegions(notice.moved(), named, doubts);
    List<Prefix> taken = fewInTheirRegions(notice.taken(), before::deviceAt, doubts);
    List<Edit> rules = withoutGifts(notice.rules(), before, mostGifts);
    var losses =
        new Notice(notice.index(), notice.marks(), rules, List.copyOf(regrouped), moved, taken);
    return new Outline(List.of(losses), List.copyOf(doubts));
  }

  /**
   * For a change of any size, since the outlines before it may have left out who joined a group.
   * They may have left out the grants too, which a restore needs for whoever joins later.
   */
  static Outline underNewVetoes(Notice notice, Estate before, Estate after) {
    var vetoes = new NewVetoes(before, after);
    Set<String> principals = new TreeSet<>(vetoes.principals().toList());
    Set<String> devices = new TreeSet<>();
    notice.regrouped().stream()
        .map(Notice.Groups::device)
        .filter(vetoes::reaches)
        .forEach(devices::add);
    List<Grant> grants = vetoes.grants().toList();
    for (Grant grant : grants) {
      if (grant.principalGroups().contains(Names.EVERYTHING)) {
        after.devices().values().filter(grant::covers).map(Device::name).forEach(devices::add);
      } else if (grant.principalGroups().isEmpty()) {
        principals.addAll(grant.principals());
      } else {
        Stream<Principal> all = after.accounts().values().map(Account::principal);
        all.filter(grant::covers).map(Principal::name).forEach(principals::add);
      }
    }
    Set<Doubt> doubts = new LinkedHashSet<>();
    principals.forEach(it -> doubts.add(new Doubt(Doubt.Kind.VETOED, it)));
    fewInTheirRegions(List.copyOf(devices), after.devices()::get, doubts)
        .forEach(it -> doubts.add(new Doubt(Doubt.Kind.DEVICE, it)));
    List<Edit> rules = grants.stream().<Edit>map(Edit.PutGrant::new).toList();
    return new Outline(
        rules.isEmpty()
            ? List.of()
            : List.of(
                new Notice(notice.index(), List.of(), rules, List.of(), List.of(), List.of())),
        List.copyOf(doubts));
  }

  /** How many records and doubts it tells of. */
  int names() {
    return doubts.size() + notices.stream().mapToInt(Notice::names).sum();
  }

  private static List<String> left(Notice.Groups change, Estate before) {
    Device old = before.devices().get(change.device());
    return old == null ? List.of() : only(old.groups(), it -> !change.groups().contains(it));
  }

  /** The others' regions are put in doubt. */
  private static <T> List<T> fewInTheirRegions(
      List<T> all, Function<T, @Nullable Device> deviceOf, Set<Doubt> doubts) {
    Function<T, String> regionOf =
        it -> Optional.ofNullable(deviceOf.apply(it)).map(Device::region).orElse("");
    var few = new ArrayList<T>();
    all.stream()
        .collect(groupingBy(regionOf, TreeMap::new, toList()))
        .forEach(
            (region, own) -> {
              if (own.size() <= MOST_NAMES || region.isEmpty()) {
                few.addAll(own);
              } else {
                doubts.add(new Doubt(Doubt.Kind.REGION, region));
              }
            });
    return few;
  }

  /** A record that the change edits twice keeps both edits, since the second may undo the first. */
  private static List<Edit> withoutGifts(List<Edit> rules, Estate before, int mostGifts) {
    Set<String> keptGrants = newGrantsToKeep(rules, before.policy().grants(), mostGifts);
    Predicate<Principal> isNew = it -> before.accounts().get(it.name()) == null;
    boolean keepsGains =
        only(rules, it -> it instanceof Edit.PutPrincipal(Principal who) && !isNew.test(who)).size()
            <= mostGifts;
    var kept = new ArrayList<Edit>();
    Set<String> edited = new LinkedHashSet<>();
    for (Edit edit : rules) {
      boolean isAGift =
          switch (edit) {
            case Edit.PutEnrolment _ -> true;
            case Edit.PutGrant(Grant grant) ->
                !keptGrants.contains(grant.name())
                    && !before.policy().grants().containsKey(grant.name());
            case Edit.PutPrincipal(Principal principal) ->
                !edited.contains(principal.name())
                    && (isNew.test(principal) || !keepsGains)
                    && onlyGains(principal, before);
            default -> false;
          };
      if (!isAGift) {
        kept.add(edit);
        if (edit instanceof Edit.PutPrincipal(Principal principal)) {
          edited.add(principal.name());
        }
      }
    }
    return kept;
  }

  /** Of too many, those that give a removed grant's role to the same principals. */
  private static Set<String> newGrantsToKeep(List<Edit> rules, Map<String, Grant> old, int most) {
    Function<Grant, List<?>> gift = it -> List.of(it.role(), it.principalGroups(), it.principals());
    var added = new ArrayList<Grant>();
    var taken = new HashSet<List<?>>();
    for (Edit edit : rules) {
      if (edit instanceof Edit.PutGrant(Grant grant) && !old.containsKey(grant.name())) {
        added.add(grant);
      } else if (edit instanceof Edit.RemoveGrant(String name)) {
        Optional.ofNullable(old.get(name)).map(gift).ifPresent(taken::add);
      }
    }
    return added.stream()
        .filter(it -> added.size() <= most || taken.contains(gift.apply(it)))
        .limit(most)
        .map(Grant::name)
        .collect(toSet());
  }

  static boolean onlyGains(Principal principal, Estate before) {
    Account account = before.accounts().get(principal.name());
    if (account == null) {
      return true;
    }
    Principal old = account.principal();
    return principal.groups().containsAll(old.groups())
        && principal.with(old.groups(), principal.sso(), principal.synced()).equals(old);
  }

  private static <T> List<T> only(List<T> all, Predicate<T> wanted) {
    return all.stream().filter(wanted).toList();
  }
}
