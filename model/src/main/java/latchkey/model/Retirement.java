package latchkey.model;

import latchkey.wire.Since;

/**
 * What has become of the login names of one principal, one device or the era. Each number is an
 * index of the directory, or 0 for never.
 *
 * @param name the principal's or the device's; empty for the era
 * @param retiredAt the newest change that retired its plain names
 * @param retaggedAt the newest that retired its tagged standing name
 * @param endedAt the newest edit that ended every login on the device
 * @param crossedAt the newest {@link Tenure#crossedAt} of any address that the device has had
 * @param closedAt the newest close
 * @param closeSaw the index that this close named
 * @param sweptAt the newest that retired the names of sign-ins too, and so at most {@code
 *     retiredAt}
 * @param boxSweptAt the newest {@link Tenure#sweptAt} of any address that the device has taken
 * @param outlived no sign-in with an earlier epoch has logged in since its names were retired
 * @param handedOverAt the newest edit that gave the device an upstream, and left its plain names
 */
public record Retirement(
    String name,
    long retiredAt,
    long retaggedAt,
    long endedAt,
    long crossedAt,
    long closedAt,
    long closeSaw,
    long sweptAt,
    @Since(6) long boxSweptAt,
    @Since(6) long outlived,
    @Since(6) long handedOverAt) {
  public static final Retirement NONE = none("");

  static Retirement none(String name) {
    return new Retirement(name, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  /** Whether the plain name waits for a close. */
  public boolean isOpen() {
    return retiredAt > closedAt;
  }

  /** Whether no admin has vouched for the device since it was given an upstream. */
  public boolean mayHaveTokensShells() {
    return handedOverAt > closedAt;
  }

  Retirement retired(long index) {
    return new Retirement(
        name,
        index,
        index,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        index,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement withoutStandingNames(long index) {
    return new Retirement(
        name,
        index,
        index,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement withoutPlainNames(long index) {
    return new Retirement(
        name,
        index,
        retaggedAt,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement handedOver(long index) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        index);
  }

  Retirement retagged(long index) {
    return new Retirement(
        name,
        retiredAt,
        index,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement ended(long index) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        index,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement crossed(long index) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        endedAt,
        Math.max(index, crossedAt),
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }

  Retirement withABoxSweptAt(long index) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        Math.max(index, boxSweptAt),
        outlived,
        handedOverAt);
  }

  Retirement outliving(long epoch) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        endedAt,
        crossedAt,
        closedAt,
        closeSaw,
        sweptAt,
        boxSweptAt,
        Math.max(epoch, outlived),
        handedOverAt);
  }

  Retirement closed(long index, long saw) {
    return new Retirement(
        name,
        retiredAt,
        retaggedAt,
        endedAt,
        crossedAt,
        index,
        Math.max(saw, closeSaw),
        sweptAt,
        boxSweptAt,
        outlived,
        handedOverAt);
  }
}
