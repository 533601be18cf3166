package latchkey.feed;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import latchkey.model.Refusal;
import latchkey.model.credentials.SignIn;
import latchkey.model.estate.Account;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Estate;
import latchkey.model.estate.EstateEditor;
import latchkey.model.estate.FormerKeys;
import latchkey.model.estate.Lineages;
import latchkey.model.estate.Principal;
import latchkey.model.estate.Tenures;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.layout.Growths;
import latchkey.model.marks.BoxLocks;
import latchkey.model.marks.LostHistory;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Marks;
import latchkey.model.marks.Minted;
import latchkey.model.marks.Subject;
import latchkey.model.names.Retirements;
import latchkey.model.platforms.Line;
import latchkey.model.policy.Occasion;
import latchkey.model.policy.Policy;
import latchkey.model.policy.Requests;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.jspecify.annotations.Nullable;

/**
 * The directory's state at one index. Immutable, and safe to share between threads.
 *
 * @param level the committed feature level
 * @param staged the chunks of each bulk change that is not yet switched on
 * @param chain see {@link Chain}. Only a mirror sets it
 */
public record View(
    long index,
    int level,
    Estate estate,
    Marks marks,
    Map<Long, List<List<Edit>>> staged,
    long chain,
    Growths growths,
    LostHistory lost,
    Retirements retirements) {
  public static final View EMPTY = new View(0, Level.FIRST, Estate.EMPTY, Marks.NONE, Map.of());

  /**
   * A next view, and the marks that came with it, whether written or implied by an edit.
   *
   * @param editedDevices as {@link EstateEditor#editedDevices} gives them
   */
  public record Step(View view, List<Mark> marks, List<String> editedDevices) {
    Step(View view, List<Mark> marks) {
      this(view, marks, List.of());
    }
  }

  public View(
      long index, int level, Estate estate, Marks marks, Map<Long, List<List<Edit>>> staged) {
    this(
        index,
        level,
        estate,
        marks,
        staged,
        Chain.UNKNOWN,
        Growths.NONE,
        LostHistory.NONE,
        Retirements.NONE);
  }

  public Drains drains() {
    return growths.drains();
  }

  /** The rules for login names, which apply from {@link Feature#LOGIN_NAMES}. */
  public NameRules names() {
    return new NameRules(this);
  }

  /**
   * Why this sign-in cannot be used now, or null. One from a later era seems newer than every mark
   * here. But its directory may have lost those marks, or have taken a password that was replaced.
   * Nothing is decided about such a sign-in until this view has entered that era.
   */
  public @Nullable Refusal againstUse(SignIn signIn, long nowMs) {
    if (signIn.salt() != 0
        && signIn.epoch() > index
        && saltAt(index) == 0
        && isOfAnotherHistory(signIn)) {
      // The upgrade that brings its salt may be on its way here.
      return requireNonNullElse(marks.againstUse(signIn, nowMs), Refusal.NO_LEASE);
    }
    Refusal refusal = whyDead(signIn, nowMs);
    boolean inDoubt =
        Eras.of(signIn.epoch()) > Eras.of(index)
            && signIn.keySerial() == 0
            && (marks.standings().get(Subject.principal(signIn.principal()).id()) != null
                || hasOtherCredentials(signIn));
    return refusal == null && inDoubt ? Refusal.NO_LEASE : refusal;
  }

  /** The same, for a view that lags behind no other. */
  public @Nullable Refusal whyDead(SignIn signIn, long nowMs) {
    Refusal refusal = marks.againstUse(signIn, nowMs);
    return refusal == null && isOfAnotherHistory(signIn) ? Refusal.REVOKED : refusal;
  }

  /**
   * Whether another restore or override, which was given this era too, issued the sign-in. Its
   * epoch may then lie above the horizon, though its marks are lost.
   */
  public boolean isOfAnotherHistory(SignIn signIn) {
    long epoch = signIn.epoch();
    return signIn.salt() != saltAt(epoch) && Eras.of(epoch) == Eras.of(index);
  }

  /** That of a sign-in which is issued at this index of the present era. */
  public long saltAt(long epoch) {
    return names().needSalt() ? 0 : retirements.salt().signedAt(epoch);
  }

  /** Why a device may not look this line's user up, or null. */
  public @Nullable Refusal againstALookUp(Line line, Occasion occasion) {
    boolean hasARole = privilege(line.user(), line.device(), occasion) != Policy.NO_ROLE;
    if (hasARole && marks.lockOn(Subject.principal(line.user())) != 0) {
      return Refusal.LOCKED;
    }
    if (marks.lockOn(Subject.device(line.device())) != 0) {
      return Refusal.DEVICE_LOCKED;
    }
    return hasARole ? null : Refusal.NO_ROLE;
  }

  private boolean hasOtherCredentials(SignIn signIn) {
    Account account = estate.accounts().get(signIn.principal());
    return account != null
        && account.principal().kind() == Principal.Kind.ENGINEER
        && account.enrolment().filter(signIn::wasMadeWith).isEmpty()
        && account.principal().sso().filter(signIn::wasMadeAs).isEmpty();
  }

  /**
   * The same state as the start of another history, in which no bulk change is under way. Marks up
   * to this index are forgotten, so every credential from before it is dead.
   *
   * @param keptIndex this view's changes are sure to have been committed up to it
   * @param passed see {@link LostHistory#passed}
   */
  public View renumbered(long newIndex, long keptIndex, long... passed) {
    boolean endsAnEra = 0 < index && index < newIndex && Feature.CAUTIOUS_RESTORES.isOnAt(level);
    return new View(newIndex, level, estate, marks.withHorizon(newIndex), Map.of())
        .with(
            growths.with(drains().inAnEraFrom(newIndex, level)),
            endsAnEra
                ? lost.with(List.of(), keptIndex).withPassed(hasNames() ? passed : new long[0])
                : lost,
            hasNames() ? retirements.retiringTheEra(newIndex) : retirements);
  }

  /** One step on, with these marks and nothing that would follow from them. */
  View withOnly(List<Mark> written) {
    Marks next = marks.with(written, index + 1, level);
    return new View(index + 1, level, estate, next, staged, chain, growths, lost, retirements);
  }

  View withChain(long newChain) {
    return new View(index, level, estate, marks, staged, newChain, growths, lost, retirements);
  }

  /** This view, with these growths too. */
  View with(Growths more) {
    return with(more.with(drains()), lost, retirements);
  }

  private View with(Growths more, LostHistory nextLost, Retirements retired) {
    return new View(
        index, level, estate, marks, staged, chain, more.with(growths), nextLost, retired);
  }

  Step after(Delta sent, Drafts drafts) {
    Delta delta =
        sent instanceof Delta.Marked(List<Mark> written) && Feature.SERVICES.isOnAt(level)
            ? new Delta.Marked(ServiceRules.withTheirPasswords(written, estate))
            : sent;
    Step step = ofEstateAndMarks(delta, drafts);
    Growths next =
        switch (delta) {
          case Delta.Grown(Growth growth) -> growths.with(growth);
          case Delta.Drained(Drains drains) -> growths.with(drains);
          default -> growths;
        };
    LostHistory nextLost =
        delta instanceof Delta.Lost more ? lost.with(more.addresses(), more.kept()) : lost;
    Retirements retired =
        step.view().hasNames() ? Retiring.after(this, delta, step) : Retirements.NONE;
    View whole = step.view().with(next, nextLost, retired).flattened();
    return new Step(whole, step.marks(), step.editedDevices());
  }

  /** With each table that grows for good as a flat one, if this level has those. */
  View flattened() {
    Lineages lineages = estate.lineages();
    // Some changes begin one of these afresh.
    if (!Feature.FLAT_TABLES.isOnAt(level)
        || (lineages.byName().isFlat()
            && lineages.keys().byAddress().isFlat()
            && marks.standings().isFlat()
            && retirements.principals().isFlat())) {
      return this;
    }
    Tenures tenures = retirements.tenures();
    return new View(
        index,
        level,
        estate.with(
            new Lineages(
                lineages.byName().flattened(),
                lineages.vacated().flattened(),
                lineages.former().flattened(),
                new FormerKeys(lineages.keys().byAddress().flattened()))),
        new Marks(marks.horizon(), marks.standings().flattened(), marks.credentials()),
        staged,
        chain,
        growths,
        lost,
        new Retirements(
            retirements.begunAt(),
            retirements.era(),
            retirements.principals().flattened(),
            retirements.devices().flattened(),
            Tenures.of(tenures.byPrefix().flattened(), tenures.summary()),
            retirements.salt()));
  }

  private Step ofEstateAndMarks(Delta delta, Drafts drafts) {
    return switch (delta) {
      case Delta.Marked(List<Mark> written) -> step(estate, written, staged);
      case Delta.Edited(List<Edit> edits) -> {
        var editor = new EstateEditor(estate, level);
        edits.forEach(editor::apply);
        yield edited(editor, staged);
      }
      case Delta.Staged(long bulk, List<Edit> edits) -> step(estate, List.of(), with(bulk, edits));
      case Delta.SwitchedOn(long bulk) -> edited(drafts.finish(this, bulk), without(bulk));
      case Delta.Lost more ->
          new View(index, level, estate, marks.withNotesOn(more.locked(), index + 1), staged)
              .step(estate, List.of(), staged);
      case Delta.Grown _, Delta.Closed _, Delta.Drained _, Delta.Salted _ ->
          step(estate, List.of(), staged);
      case Delta.Discarded(long bulk) -> step(estate, List.of(), without(bulk));
      case Delta.HorizonMoved(long horizon) ->
          new Step(
              new View(index + 1, level, estate, marks.withHorizon(horizon), staged), List.of());
      case Delta.Raised(int to) -> atLeast(to).step(raisedTo(to), List.of(), staged);
      case Delta.Upgraded(int to, _, _) -> ofEstateAndMarks(new Delta.Raised(to), drafts);
    };
  }

  /**
   * This view, at no lower a level than this one. One from below the level that retires names
   * cannot say which its revocations would have retired, so all are.
   */
  View atLeast(int least) {
    if (least <= level) {
      return this;
    }
    boolean gainsNames = !hasNames() && Feature.LOGIN_NAMES.isOnAt(least);
    Retirements retired = gainsNames ? retirements.retiringTheEra(index) : retirements;
    return new View(index, least, estate, marks, staged, chain, growths, lost, retired);
  }

  /** Whether it is of a cluster that an older release wrote, and that has yet to be upgraded. */
  public boolean isTooOldToServe() {
    return index > 0 && level < Level.OLDEST_SERVED;
  }

  private boolean hasNames() {
    return Feature.LOGIN_NAMES.isOnAt(level);
  }

  /**
   * Why this token may not be minted or redeemed: a mark, or the lack of a role. Null if it may.
   */
  public @Nullable Refusal against(Minted token, Occasion occasion) {
    Refusal refusal = marksFor(token.signIn()).against(token);
    return refusal != null ? refusal : lackOfRole(token, occasion);
  }

  /**
   * Nobody signs in under a lock. So a sign-in that this view has yet to reach shows that the
   * earlier locks on its principal were lifted, which a catch-up learns later than the locks.
   */
  Marks marksFor(SignIn signIn) {
    return signIn.epoch() > index
            && Eras.of(signIn.epoch()) == Eras.of(index)
            && !isOfAnotherHistory(signIn)
            && Feature.LOCKS_OUTLIVED_BY_SIGN_INS.isOnAt(level)
        ? marks.withoutLocksBefore(Subject.principal(signIn.principal()), signIn.epoch())
        : marks;
  }

  /** The same as {@link #against} for a token that no mark hits. */
  public @Nullable Refusal lackOfRole(Minted token, Occasion occasion) {
    int privilege =
        privilege(
            token.signIn().principal(),
            token.device(),
            occasion.inAnEmergency(token.signIn().isForAnEmergency()));
    return privilege == Policy.NO_ROLE ? Refusal.NO_ROLE : null;
  }

  /** {@link Estate#privilege}, as every member at this view's level decides it. */
  public int privilege(String principal, String device, Occasion occasion) {
    if (Feature.ROLES_THAT_ONLY_DENY.isOnAt(level)) {
      return estate.privilege(principal, device, occasion);
    }
    Account who = estate.accounts().get(principal);
    Device where = estate.devices().get(device);
    return who == null || where == null
        ? Policy.NO_ROLE
        : estate.policy().privilegeByAnyRole(who.principal(), where, occasion);
  }

  /**
   * For judging this view's logins, and nothing else: with those of these marks that it lacks. Any
   * later index will do for a mark on one credential, so those are all added in one step.
   */
  public View withMarksOf(List<Notice> notices) {
    View view = this;
    var onCredentials = new ArrayList<Mark>();
    for (Notice notice :
        notices.stream().sorted(Comparator.comparingLong(Notice::index)).toList()) {
      if (notice.index() <= index) {
        continue;
      }
      if (notice.marks().stream().allMatch(mark -> mark.subject().kind().isCredential())) {
        onCredentials.addAll(notice.marks());
      } else {
        view = view.markedAt(notice.index(), notice.marks());
      }
    }
    return onCredentials.isEmpty() ? view : view.markedAt(view.index + 1, onCredentials);
  }

  private View markedAt(long at, List<Mark> written) {
    return new View(at - 1, level, estate, marks, staged)
        .with(growths, lost, retirements)
        .after(new Delta.Marked(written), new Drafts())
        .view();
  }

  public List<List<Edit>> chunksOf(long bulk) {
    return staged.getOrDefault(bulk, List.of());
  }

  private Estate raisedTo(int to) {
    Predicate<Feature> begins = feature -> feature.isOnAt(to) && !feature.isOnAt(level);
    Estate raised =
        begins.test(Feature.HAND_OVER_BY_BOX)
            ? estate.with(Lineages.raised(estate, index + 1, to))
            : estate;
    raised = begins.test(Feature.CHECKED_REQUESTS) ? Requests.withApprovalsDated(raised) : raised;
    return begins.test(Feature.WHOLE_LISTINGS)
        ? raised.with(raised.lineages().withTrueSuccessors())
        : raised;
  }

  private Step edited(EstateEditor editor, Map<Long, List<List<Edit>>> stillStaged) {
    Estate next = editor.done();
    if (Feature.COUNTED_SHELLS.isOnAt(level)) {
      next =
          next.with(
              Lineages.after(estate, next, editor.editedDevices(), index + 1, level)
                  .resealed(editor.reseals()));
    }
    if (Feature.KEYS_OF_FORMER_ADDRESSES.isOnAt(level)) {
      next =
          next.with(
              next.lineages().with(estate.lineages().keys().after(estate, next, editor.reseals())));
    }
    if (!Feature.FINAL_REMOVALS.isOnAt(level)) {
      return step(next, revocations(editor.ended().stream()), stillStaged);
    }
    List<Mark> implied =
        revocations(Stream.concat(editor.ended().stream(), editor.keysOfRemoved().stream()));
    Marks noted = marks.withDemoted(editor.demoted(), index + 1).withLeft(editor.left(), index + 1);
    noted =
        new BoxLocks(noted, retirements, estate, next, editor.editedDevices(), level)
            .passedAt(index + 1);
    Step step = new View(index, level, estate, noted, staged).step(next, implied, stillStaged);
    return new Step(step.view(), implied, editor.editedDevices());
  }

  private static List<Mark> revocations(Stream<Subject> subjects) {
    return subjects.map(Mark::revoke).toList();
  }

  private Step step(Estate next, List<Mark> written, Map<Long, List<List<Edit>>> nextStaged) {
    Marks after = marks.with(written, index + 1, level);
    after = Feature.COUNTED_SHELLS.isOnAt(level) ? after.withOwnersOf(written, index + 1) : after;
    after = hasNames() ? after.withSignInsOf(Mark.revokedBy(written), index + 1) : after;
    if (drains().all().stream().anyMatch(it -> it.splits() != 0)) {
      after =
          after.withStrays(
              Mark.revokedBy(written).stream().filter(this::isAStray).toList(), index + 1);
    }
    return new Step(new View(index + 1, level, next, after, nextStaged), written);
  }

  /** Whether this is a token that an earlier home of its device may have. */
  private boolean isAStray(Subject subject) {
    if (subject.kind() != Subject.Kind.TOKEN) {
      return false;
    }
    Device device = estate.devices().get(subject.device());
    return device == null
        || !Minted.isFromAfter(drains().splitsOf(device.region()), subject.serial());
  }

  private Map<Long, List<List<Edit>>> with(long bulk, List<Edit> edits) {
    var chunks = new ArrayList<>(chunksOf(bulk));
    chunks.add(edits);
    var copy = without(bulk);
    copy.put(bulk, chunks);
    return copy;
  }

  private Map<Long, List<List<Edit>>> without(long bulk) {
    var copy = new TreeMap<>(staged);
    copy.remove(bulk);
    return copy;
  }
}
