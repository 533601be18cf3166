package latchkey.server.api;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import latchkey.api.DeviceSpec;
import latchkey.api.GrantSpec;
import latchkey.api.MarkSpec;
import latchkey.api.PrincipalSpec;
import latchkey.api.RecordKind;
import latchkey.api.RoleSpec;
import latchkey.api.Slugs;
import latchkey.api.SubjectKind;
import latchkey.feed.View;
import latchkey.model.Names;
import latchkey.model.Prefix;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.Keyring;
import latchkey.model.credentials.Totp;
import latchkey.model.estate.Account;
import latchkey.model.estate.CodeSecrets;
import latchkey.model.estate.Device;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.layout.Layout;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.model.names.Abbreviations;
import latchkey.model.platforms.Platform;
import latchkey.model.policy.AdminRight;
import latchkey.model.policy.Grant;
import latchkey.model.policy.Role;
import latchkey.server.admin.Marking;
import latchkey.wire.Bytes;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of one request into the model's, sealing their secrets. JSON may leave out any
 * field, so nothing here trusts one to be present. What is not valid throws {@link Refused}.
 */
final class Specs {
  private static final Pattern CLASS_OR_ESCAPE =
      Pattern.compile("\\\\[^ \\p{Cntrl}]|\\[\\^?+]?+(?:\\[:\\^?[a-z]++:]|\\\\.|[^]])*+]");
  private static final Pattern UNSEEN = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");
  private static final Pattern TYPESET =
      Pattern.compile("[\\x{2010}-\\x{2015}\\x{2018}-\\x{201F}\\x{2026}\\x{2212}]");
  private static final Pattern LOOSE_SPACE = Pattern.compile("(?:^| ) (?![*?{])| $");

  private static final Pattern LONG_ESCAPE =
      Pattern.compile("(?s)\\\\(?:Q.*?(?:\\\\E|\\z)|[pP]\\w|x\\p{XDigit}{2}|[\\\\ ])");

  /** A star as a word of its own, at the end of a word, or before a file's ending. */
  private static final Pattern WILDCARD =
      Pattern.compile("(?:[\\w/:=-]|(?<=[^ |(]) )\\*(?=$|[ |)$]|\\( |\\.\\w)");

  private static final int MAX_REQUEST_ID_LENGTH = 200;
  private static final int MAX_REASON_LENGTH = 1000;

  private final Keyring keyring;
  private final Layout layout;
  private final int level;
  private final DeviceSecrets deviceSecrets;

  Specs(Keyring keyring, Layout layout, int shortestSecret, int level) {
    this.level = level;
    deviceSecrets = new DeviceSecrets(keyring, shortestSecret);
    this.keyring = keyring;
    this.layout = layout;
  }

  static <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw Refused.invalid("'" + field + "' is missing.");
    }
    return value;
  }

  static <T> List<T> listed(@Nullable List<T> values, String field) {
    if (values != null && values.stream().anyMatch(Objects::isNull)) {
      throw Refused.invalid("'" + field + "' has an empty item.");
    }
    return requireNonNullElse(values, List.of());
  }

  static List<String> groups(@Nullable List<String> names, String field) {
    return listed(names, field).stream().map(Slugs::group).toList();
  }

  static String requestId(@Nullable String id) {
    if (id == null || id.isBlank() || id.length() > MAX_REQUEST_ID_LENGTH) {
      throw Refused.invalid(
          "'request_id' is random text of 1 to " + MAX_REQUEST_ID_LENGTH + " characters.");
    }
    return id;
  }

  static String reason(@Nullable String given) {
    String reason = requireNonNullElse(given, "");
    if (reason.length() > MAX_REASON_LENGTH) {
      throw Refused.invalid("A reason has at most " + MAX_REASON_LENGTH + " characters.");
    }
    return reason;
  }

  static Marking.Asked mark(MarkSpec spec, Estate estate) {
    var named = new ArrayList<Target>();
    for (SubjectKind kind : SubjectKind.values()) {
      Optional.ofNullable(spec.named(kind))
          .ifPresent(name -> named.add(new Target.One(subject(kind, name, estate))));
    }
    Optional.ofNullable(spec.group())
        .ifPresent(name -> named.add(new Target.Group(false, Slugs.group(name))));
    Optional.ofNullable(spec.deviceGroup())
        .ifPresent(name -> named.add(new Target.Group(true, Slugs.group(name))));
    if (named.size() != 1) {
      throw Refused.invalid(
          "A mark names exactly one of principal, device, sign_in, key, token, group and device_group.");
    }
    if (spec.lock() != null && spec.lock() < 1) {
      throw Refused.invalid("'lock' is the index that the lock was saved at.");
    }
    return new Marking.Asked(
        choice(Mark.Kind.values(), spec.kind()),
        named.getFirst(),
        requireNonNullElse(spec.lock(), 0L),
        reason(spec.reason()));
  }

  static Device knownDevice(View view, @Nullable String name) {
    String folded = Names.device(required(name, "device"));
    return known(RecordKind.DEVICE, folded, view.estate().devices()::get);
  }

  static Principal knownPrincipal(View view, String name) {
    return known(
            RecordKind.PRINCIPAL,
            Abbreviations.principalOf(name, view.estate()),
            view.estate().accounts()::get)
        .principal();
  }

  static <T> T known(RecordKind kind, String name, Function<String, @Nullable T> records) {
    T record = records.apply(name);
    if (record == null) {
      throw new Refused(Refusal.UNKNOWN_SUBJECT, "There is no " + kind.word() + " " + name + ".");
    }
    return record;
  }

  static Subject subject(SubjectKind kind, String name, Estate estate) {
    return kind == SubjectKind.PRINCIPAL
        ? Subject.principal(Abbreviations.principalOf(name, estate))
        : Subject.parse(Subject.Kind.valueOf(kind.name()), name);
  }

  List<Edit> principal(PrincipalSpec spec, Estate estate) {
    Optional<Principal> stored =
        Optional.ofNullable(estate.accounts().get(Names.fold(required(spec.name(), "name"))))
            .map(Account::principal)
            .filter(it -> it.kind() == choice(Principal.Kind.values(), spec.kind()));
    var keys = new KeySpecs(estate, level);
    var principal =
        new Principal(
            required(spec.name(), "name"),
            choice(Principal.Kind.values(), spec.kind()),
            groups(spec.groups(), "groups"),
            requireNonNullElse(spec.admin(), false),
            listed(spec.adminRights(), "admin_rights").stream()
                .map(word -> choice(AdminRight.values(), word, "admin_rights"))
                .toList(),
            groups(spec.inviteGroups(), "invite_groups"),
            groups(spec.syncGroups(), "sync_groups"),
            IdentitySpecs.sso(spec.sso(), stored),
            IdentitySpecs.synced(spec.synced(), stored),
            IdentitySpecs.aliases(spec.aliases(), stored, level),
            IdentitySpecs.emergencyKeys(spec.emergencyKeys(), stored),
            keys.fromAddresses(spec));
    if (principal.usesEmergencyAccess()) {
      IdentitySpecs.requireEmergencyAccess(level);
    }
    if (principal.usesCompanyIdentities()) {
      IdentitySpecs.requireLevel(level);
    }
    if (!principal.adminRights().isEmpty() && !Feature.ADMIN_RIGHTS.isOnAt(level)) {
      throw Refused.invalid("'admin_rights' needs feature level 3. Run: latchkey upgrade");
    }
    boolean enrols = spec.passwordHash() != null || spec.totpSecret() != null;
    if (principal.kind() != Principal.Kind.ENGINEER ? enrols : spec.keys() != null) {
      throw Refused.invalid(
          "An engineer has a password_hash and a totp_secret, and a job has keys.");
    }
    var edits = new ArrayList<Edit>(List.of(new Edit.PutPrincipal(principal)));
    if (enrols) {
      byte[] codeSecret = Totp.parseSecret(required(spec.totpSecret(), "totp_secret"));
      var enrolment =
          Enrolment.of(required(spec.passwordHash(), "password_hash"), codeSecret, keyring);
      edits.add(new Edit.PutEnrolment(principal.name(), enrolment));
    }
    if (spec.keys() != null) {
      edits.add(
          new Edit.PutKeys(principal.name(), keys.keysOf(principal, listed(spec.keys(), "keys"))));
    }
    return edits;
  }

  PlatformPlan platformsOf(Estate estate) {
    return new PlatformPlan(estate, level);
  }

  CodeSecrets codeSecrets(Estate estate, Census.Taker censuses) {
    return censuses.codeSecretsOf(estate, keyring);
  }

  /** The last two are as {@link DeviceSecrets#of} takes them. */
  Device device(
      DeviceSpec spec,
      PlatformPlan platforms,
      List<Bytes> storedSecrets,
      @Nullable String secretForNew) {
    String region = Names.fold(required(spec.region(), "region"));
    if (layout.indexOf(region) < 0) {
      throw Refused.invalid(
          "A region is one of "
              + layout.regions().stream().map(Layout.Region::name).collect(Collectors.joining(", "))
              + ".");
    }
    boolean noFallback = requireNonNullElse(spec.noFallback(), false);
    if (noFallback && !Feature.NO_FALLBACK.isOnAt(level)) {
      throw Refused.invalid("'no_fallback' needs feature level 2. Run: latchkey upgrade");
    }
    List<String> others = listed(spec.otherAddresses(), "other_addresses");
    if (!others.isEmpty() && !Feature.OTHER_ADDRESSES.isOnAt(level)) {
      throw Refused.invalid("A second address needs feature level 3. Run: latchkey upgrade");
    }
    Platform platform = platforms.named(required(spec.platform(), "platform"));
    return new Device(
        required(spec.name(), "name"),
        prefix(required(spec.address(), "address")),
        platform,
        region,
        groups(spec.groups(), "groups"),
        deviceSecrets.of(spec, storedSecrets, secretForNew),
        requireNonNullElse(spec.requireMessageAuthenticator(), true),
        requireNonNullElse(spec.disconnectPort(), 0),
        noFallback,
        others.stream().map(Specs::prefix).toList(),
        upstreams().ofADevice(spec.upstream(), platform));
  }

  UpstreamSpecs upstreams() {
    return new UpstreamSpecs(deviceSecrets, level);
  }

  /** An interface's address with its mask would make every neighbour pass for this device. */
  static Prefix prefix(String address) {
    Prefix prefix = Prefix.parse(address);
    String host = address.split("/", 2)[0];
    if (!Prefix.parse(host).equals(prefix.shortenedTo(Prefix.MAX_LENGTH))) {
      throw Refused.invalid(
          "Write %s for this device alone, or %s for its whole network.".formatted(host, prefix));
    }
    return prefix;
  }

  static Role role(RoleSpec spec, PlatformPlan platforms) {
    return new Role(
        required(spec.name(), "name"),
        required(spec.privilege(), "privilege"),
        listed(spec.rules(), "rules").stream().map(Specs::rule).toList(),
        Flaws.items("attributes", spec.attributes(), platforms::addition),
        requireNonNullElse(spec.verbatim(), false));
  }

  private static Role.Rule rule(RoleSpec.Rule spec) {
    List<String> given =
        Stream.of(spec.permit(), spec.deny(), spec.denyAlways()).filter(Objects::nonNull).toList();
    if (given.size() != 1) {
      throw Refused.invalid(
          spec.denyAlways() == null
              ? "A rule has either 'permit' or 'deny'."
              : "A rule with 'deny_always' has no 'permit' or 'deny'.");
    }
    return new Role.Rule(spec.permit() != null, given.getFirst(), spec.denyAlways() != null);
  }

  void checkLevelFor(Role role) {
    if (role.hasVetoesOrIsVerbatim() && !Feature.DENY_ALWAYS.isOnAt(level)) {
      throw Refused.invalid(
          "'deny_always' and 'verbatim' need feature level 7. Run: latchkey upgrade");
    }
  }

  /** For a new or changed role. A stored one is matched without such text. */
  static void checkCanMatch(String pattern) {
    if (pattern.isEmpty()) {
      throw Refused.invalid("A pattern is empty, which no command is. For every command, write .*");
    }
    String outsideClasses = CLASS_OR_ESCAPE.matcher(pattern).replaceAll("x");
    if (outsideClasses.chars().anyMatch(Character::isISOControl)) {
      throw Refused.invalid(
          "A pattern holds a line break or another control character, which no command does. In YAML, write it on one line, and not as a block after > or |.");
    }
    if (UNSEEN.matcher(outsideClasses).find()) {
      throw Refused.invalid(
          "A pattern holds a no-break space or an invisible character, which no command does. Type it again, or write the character as \\x{A0} or the like if you mean it.");
    }
    if (TYPESET.matcher(outsideClasses).find()) {
      throw Refused.invalid(
          "A pattern holds a word processor's curly quote, dash or ellipsis, which no command does. Type it again, or put the character in [ ] if you mean it.");
    }
    if (LOOSE_SPACE.matcher(outsideClasses).find()) {
      throw Refused.invalid(
          "A pattern starts or ends with a space, or has two in a row, which no command does.");
    }
    String words =
        CLASS_OR_ESCAPE.matcher(LONG_ESCAPE.matcher(pattern).replaceAll("#")).replaceAll("#");
    if (pattern.startsWith("*") || WILDCARD.matcher(words).find()) {
      throw Refused.invalid(
          "A pattern uses * as a wildcard, but in a regular expression it only repeats the character before it. Write .* for any text, as in 'clear ip bgp( .*)?' or 'show run.*', and \\* for a star itself.");
    }
  }

  Grant grant(GrantSpec spec) {
    return GrantSpecs.grant(spec, level);
  }

  private static <K extends Enum<K>> K choice(K[] kinds, @Nullable String word) {
    return choice(kinds, word, "kind");
  }

  static <K extends Enum<K>> K choice(K[] kinds, @Nullable String word, String field) {
    List<String> words = Arrays.stream(kinds).map(kind -> Names.fold(kind.name())).toList();
    int at = words.indexOf(Names.fold(required(word, field)));
    if (at < 0) {
      throw Refused.invalid("'" + field + "' is one of " + String.join(", ", words) + ".");
    }
    return kinds[at];
  }
}
