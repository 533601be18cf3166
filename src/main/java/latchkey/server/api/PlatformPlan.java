package latchkey.server.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import latchkey.api.PlatformSpec;
import latchkey.api.RoleSpec;
import latchkey.model.Estate;
import latchkey.model.Names;
import latchkey.model.Platform;
import latchkey.model.PlatformProfile;
import latchkey.model.Platforms;
import latchkey.model.Refused;
import latchkey.model.ReplyAttributes;
import latchkey.model.Role;
import latchkey.server.device.junos.JunosPatterns;
import latchkey.wire.Feature;

/** The platforms that a request's devices and roles can name: the estate's, and its own. */
final class PlatformPlan {
  private static final int MAX_PLATFORMS = 256;
  private static final String NEEDS_LEVEL = " feature level 3. Run 'latchkey upgrade' first.";

  /** An allow that is sent this way would beat the role's denies. */
  private static final Pattern JUNOS_PATTERN =
      Pattern.compile("(allow|deny)-(commands|configuration)");

  private static final Set<Integer> JUNOS_PATTERN_TYPES = Set.of(2, 3, 4, 5);

  private final Estate before;
  private final int level;
  private final Map<String, PlatformProfile> profiles = new TreeMap<>();

  PlatformPlan(Estate before, int level) {
    this.before = before;
    this.level = level;
    before.platforms().all().forEach(profile -> profiles.put(profile.name(), profile));
  }

  /** Takes in a record of the request. */
  PlatformProfile add(PlatformSpec spec) {
    PlatformProfile profile = PlatformSpecs.profile(spec);
    PlatformProfile old = profiles.put(profile.name(), profile);
    if (!profile.equals(old) && !Feature.PLATFORM_RECORDS.isOnAt(level)) {
      throw Refused.invalid("A platform of your own needs" + NEEDS_LEVEL);
    }
    if (profiles.size() > MAX_PLATFORMS) {
      throw Refused.invalid("An estate has at most " + MAX_PLATFORMS + " platforms.");
    }
    int devices = old == null ? 0 : before.devicesOn(old.platform());
    if (devices > 0 && !before.platforms().has(profile.platform())) {
      throw Refused.invalid(
          ("Platform %s has %d %s, so its line, looks_up_before_login, checks_are_advice,"
                  + " longest_user_name and numbered_names cannot change. Add it under another name,"
                  + " and give the devices that platform, which ends their logins.")
              .formatted(profile.name(), devices, devices == 1 ? "device" : "devices"));
    }
    return profile;
  }

  /** The platform that a device's record names. */
  Platform named(String name) {
    Platform platform = profile(name).platform();
    if (!Platforms.isUsableAt(level, platform)) {
      throw Refused.invalid("The platform " + platform.label() + " needs" + NEEDS_LEVEL);
    }
    return platform;
  }

  Role.Addition addition(RoleSpec.Attributes spec) {
    if (!Feature.PLATFORM_RECORDS.isOnAt(level)) {
      throw Refused.invalid("A role's attributes need" + NEEDS_LEVEL);
    }
    Role.Addition addition = PlatformSpecs.addition(spec);
    PlatformProfile profile = profile(addition.platform());
    for (PlatformProfile.Reply reply : profile.replies()) {
      reply
          .attributes()
          .bindingAgainst(addition.attributes())
          .ifPresent(
              name -> {
                throw Refused.invalid(
                    "On %s, %s gives the privilege or the time limit, so a role cannot replace it."
                        .formatted(profile.name(), name));
              });
    }
    if (profile.junosPatterns() && hasJunosPatterns(addition.attributes())) {
      throw Refused.invalid(
          "On %s the role's rules give the patterns for commands and configuration, so its attributes cannot."
              .formatted(profile.name()));
    }
    return addition;
  }

  private static boolean hasJunosPatterns(ReplyAttributes attributes) {
    return attributes.tacacs().stream().anyMatch(it -> JUNOS_PATTERN.matcher(it.name()).lookingAt())
        || attributes.radius().stream()
            .anyMatch(
                it ->
                    it.vendor() == JunosPatterns.VENDOR && JUNOS_PATTERN_TYPES.contains(it.type()));
  }

  private PlatformProfile profile(String name) {
    PlatformProfile profile = profiles.get(Names.fold(name));
    if (profile == null) {
      List<String> names =
          profiles.values().stream()
              .filter(it -> Platforms.isUsableAt(level, it.platform()))
              .map(PlatformProfile::name)
              .toList();
      throw Refused.invalid("A platform is one of " + String.join(", ", names) + ".");
    }
    return profile;
  }
}
