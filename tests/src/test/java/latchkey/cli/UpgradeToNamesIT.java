package latchkey.cli;

/** The upgrade from the last release that counted shells. */
class UpgradeToNamesIT extends RollingUpgrade {
  UpgradeToNamesIT() {
    super(EarlierRelease.V0_4_0);
  }
}
