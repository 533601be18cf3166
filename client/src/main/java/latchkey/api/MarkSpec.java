package latchkey.api;

import org.jspecify.annotations.Nullable;

/**
 * One mark to write. It names exactly one subject or group.
 *
 * @param kind {@code revoke}, {@code lock}, {@code unlock} or {@code logout}
 * @param lock for an unlock, the index of the lock to release; if absent, the standing ones
 * @param group of principals
 */
public record MarkSpec(
    String kind,
    @Nullable String principal,
    @Nullable String device,
    @Nullable String signIn,
    @Nullable String key,
    @Nullable String token,
    @Nullable Long lock,
    @Nullable String reason,
    @Nullable String group,
    @Nullable String deviceGroup) {
  public static MarkSpec of(
      String kind, SubjectKind subject, String name, @Nullable String reason) {
    return new MarkSpec(
        kind,
        subject == SubjectKind.PRINCIPAL ? name : null,
        subject == SubjectKind.DEVICE ? name : null,
        subject == SubjectKind.SIGN_IN ? name : null,
        subject == SubjectKind.KEY ? name : null,
        subject == SubjectKind.TOKEN ? name : null,
        null,
        reason,
        null,
        null);
  }

  public static MarkSpec ofGroup(
      String kind, boolean ofDevices, String name, @Nullable String reason) {
    return new MarkSpec(
        kind,
        null,
        null,
        null,
        null,
        null,
        null,
        reason,
        ofDevices ? null : name,
        ofDevices ? name : null);
  }

  /** This unlock, limited to the lock written at that index. */
  public MarkSpec releasing(long lockIndex) {
    return new MarkSpec(
        kind, principal, device, signIn, key, token, lockIndex, reason, group, deviceGroup);
  }

  /** What this mark gives in the field for that kind of subject. */
  public @Nullable String named(SubjectKind subject) {
    return switch (subject) {
      case PRINCIPAL -> principal;
      case DEVICE -> device;
      case SIGN_IN -> signIn;
      case KEY -> key;
      case TOKEN -> token;
    };
  }
}
