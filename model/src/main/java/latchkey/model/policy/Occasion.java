package latchkey.model.policy;

import static java.util.Objects.requireNonNullElse;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import latchkey.wire.Feature;
import org.jspecify.annotations.Nullable;

/**
 * When and from where rights are asked for.
 *
 * @param timeMs in group time
 * @param remoteAddress the user's, as the device gave it. Null before a device has spoken, and then
 *     any address is taken to be possible
 * @param emergency only the grants for emergencies count, in place of all the others
 */
public record Occasion(long timeMs, @Nullable String remoteAddress, boolean emergency) {
  /** An address in brackets, one of IPv4 before a port, or any first word. */
  private static final Pattern ADDRESS =
      Pattern.compile("\\[([^]%]+)[^]]*](?::\\d+)?(?!\\S)|([\\d.]+):\\d+(?!\\S)|([^\\s%]+)");

  /** For an ordinary sign-in. */
  public Occasion(long timeMs, @Nullable String remoteAddress) {
    this(timeMs, remoteAddress, false);
  }

  public Occasion inAnEmergency(boolean isInOne) {
    return isInOne == emergency ? this : new Occasion(timeMs, remoteAddress, isInOne);
  }

  /** The part of {@link #remoteAddress} that may be an address. Devices add a port, or more. */
  static String addressIn(String remoteAddress) {
    Matcher found = ADDRESS.matcher(remoteAddress.strip());
    return found.lookingAt()
        ? requireNonNullElse(found.group(1), requireNonNullElse(found.group(2), found.group()))
        : "";
  }

  /** As a member must judge it at this feature level. */
  public Occasion asReadAt(int level) {
    return remoteAddress == null
            || Feature.ADDRESS_SPELLINGS.isOnAt(level)
            || Conditions.hostAt(remoteAddress).isPresent()
        ? this
        : new Occasion(timeMs, "", emergency);
  }

  public static Occasion at(long timeMs) {
    return new Occasion(timeMs, null);
  }
}
