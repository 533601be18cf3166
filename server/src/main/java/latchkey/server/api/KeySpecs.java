package latchkey.server.api;

import static latchkey.server.api.Specs.required;

import java.util.HexFormat;
import java.util.List;
import latchkey.api.PrincipalSpec;
import latchkey.model.Prefix;
import latchkey.model.Refused;
import latchkey.model.credentials.Emergency;
import latchkey.model.credentials.JobKey;
import latchkey.model.estate.Account;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Principal;
import latchkey.model.marks.Subject;
import latchkey.wire.Bytes;
import latchkey.wire.Feature;

/** A job's keys and a service's passwords, and their limits, as the API reads them. */
record KeySpecs(Estate estate, int level) {
  /** The old one and the new one of a rotation. */
  private static final int MOST_PASSWORDS = 2;

  List<Prefix> fromAddresses(PrincipalSpec spec) {
    if (spec.fromAddresses() != null) {
      requireLevel("'from_addresses' in a principal");
    }
    return GrantSpecs.narrowing(spec.fromAddresses(), "from_addresses").stream()
        .map(Specs::prefix)
        .toList();
  }

  List<JobKey.Stored> keysOf(Principal owner, List<PrincipalSpec.Key> given) {
    List<JobKey.Stored> keys = given.stream().map(it -> key(owner.name(), it)).toList();
    if (owner.kind() == Principal.Kind.SERVICE
        && (keys.size() > MOST_PASSWORDS || keys.stream().anyMatch(it -> it.expiresAtMs() == 0))) {
      throw Refused.invalid("A service has at most two passwords, and each needs 'expires'.");
    }
    return keys;
  }

  private JobKey.Stored key(String owner, PrincipalSpec.Key spec) {
    Subject id = Subject.parse(Subject.Kind.KEY, required(spec.id(), "id"));
    if (!id.principal().equals(owner)) {
      throw Refused.invalid("The id " + id.id() + " is that of another job's key.");
    }
    if (Emergency.in(id.serial()) != null) {
      throw Refused.invalid(
          "The id " + id.id() + " is reserved. Make a key with: latchkey new job");
    }
    if (!required(spec.hash(), "hash").matches("\\p{XDigit}{64}")) {
      throw Refused.invalid("A key's hash is its SHA-256, as 64 hexadecimal digits.");
    }
    if (spec.expires() != null) {
      requireLevel("'expires'");
    }
    var key =
        new JobKey.Stored(
            id.serial(),
            new Bytes(HexFormat.of().parseHex(spec.hash())),
            GrantSpecs.timeMs(spec.expires(), "expires"));
    Account account = estate.accounts().get(owner);
    JobKey.Stored stored =
        account == null
            ? key
            : account.keys().stream().filter(key::isTheSameAs).findAny().orElse(key);
    if (spec.expires() != null && !stored.equals(key)) {
      throw Refused.invalid(
          "The expiry of %s cannot change. Make a new one, and then leave this one out."
              .formatted(id.id()));
    }
    return stored;
  }

  private void requireLevel(String what) {
    if (!Feature.SERVICES.isOnAt(level)) {
      throw Refused.invalid(what + " needs feature level 7. Run: latchkey upgrade");
    }
  }
}
