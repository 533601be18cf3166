package latchkey.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import latchkey.simulation.log.SameState;
import latchkey.wire.Level;
import latchkey.wire.Tap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Samples from simulated scenarios, which hold all that a level added to logs and snapshots. */
class StoredMomentsTest {
  private static final String KIND = "moments";
  private static final int FIRST_LEVEL_WITH_MOMENTS = 4;
  private static final int LAST_RELEASED_LEVEL = 7;

  /** A server gives these itself, and asks no member. */
  private static final Set<String> NEVER_STORED =
      Set.of(
          "model.Refusal.UPGRADE_DUE",
          "model.Refusal.KEY_EXPIRED",
          "model.Refusal.WRONG_ADDRESS",
          "model.Refusal.OTHER_REGION");

  /** Only servers take patches. {@code StoredSnapshotsTest} has theirs. */
  private static final String OF_PATCHES =
      "feed\\.(Page\\.Patched|Patch\\.Range|ViewTable\\.Name).*";

  private static final List<String> SCENARIOS =
      List.of(
          "UpgradeToNamesTest#aRevokedTokenRetiresItsPrincipalsNameAndNoOther",
          "UpgradeToNamesTest#aServerThatHasYetToLearnTheLevelMakesNoRevocationOfALogout",
          "StandInsTest#aDeadRegionsDevicesTakeLoginsWhichGoOnThroughItsServersOnceItIsBack",
          "StandInsTest#aShellUnderThePlainNameIsListedUntilItsStopComesToItsHome",
          "SingleSignOnTest#aProofRacedAtEveryServerSignsInOnceAndItsRetryGetsTheSame",
          "SingleSignOnTest#aRestoreThatForgetsASpentProofDoesNotReviveIt",
          "LocksTest#aLockedDeviceTakesNoTokenAndKeepsNoLogin",
          "LocksTest#eachLockIsListedAndReleasedOnItsOwn",
          "OneEraTwiceTest#soDoesOneIfTheDataIsFromBeforeTheUpgrade",
          "OneEraTwiceTest#aWitnessThatMissedTheSecondTimeHandsOverItsLocks",
          "RestoredWitnessTest#aServerThatRanThroughoutShowsThatMarksAreMissing",
          "SampleScenarios#aDeviceThatTakesDisconnectsIsRemoved",
          "SampleScenarios#aLockedBoxFallsIntoItsNetwork",
          "DrainTest#norDoesOneUnderAFormerNameWhileDevicesMove",
          "DrainTest#shellsAndTokensOutlastARegionThatIsSwitchedOffPastTheCeiling",
          "DrainTest#aShellThatALostRegionLetsInGetsNoRightsFromTheNewHomesLogin",
          "DrainTest#devicesGoBackToTheirOwnRegionIfTheirHostIsLost",
          "MovesTest#aMoveInACutRetiresNoPlainName",
          "MovesTest#aBoxThatIsRenumberedWhileItsFormerHomeIsCutOffKeepsOnlyItsGoodShells",
          "LoginNamesTest#aCloseBringsThePlainNameBackBesideTheTaggedOneAndRevivesNoLogin",
          "LostDirectoryTest#aCutRegionTakesNoNewSignInFromAPasswordThatItKnowsToBeReplaced",
          "LostDirectoryTest#aMoveThatAnOverrideKeepsLocksNothingThoughAWitnessIsAhead",
          "LostDirectoryTest#oneThatLosesTheLastAdminsUnlockAddsANewAdminAndNamesTheLock",
          "GrowthTest#aSenderThatWasRestoredPassesOnItsLossOnceItKnowsOfIt",
          "MarksAheadTest#aCatchUpThatNeedsAnImageEndsAndDeniesNothing",
          "MarksAheadTest#aMarkBehindTheEditsEndsItsOwnLoginAndNoOtherLine",
          "MarksAheadTest#soDoEditsThatTakeRightsAway",
          "MarksAheadTest#aDeviceThatLosesAnotherGroupKeepsItsShells",
          "MarksAheadTest#aBoxThatIsRenamedAndThenLockedRunsNothingUnderItsOldName",
          "SampleScenarios#anEstateHasASyncAnUpstreamAndChangeWindows",
          "SampleScenarios#aServerNamesItsLastRecord",
          "SampleScenarios#aCommitThatAskedNoShardRetiresEveryName",
          "SampleScenarios#boxesAreRenamedWhileADrainMovesThem",
          "SampleScenarios#tokensMoveToAnotherRegionsSecondShard",
          "SampleScenarios#aLoginComesOverRadius",
          "SampleScenarios#aPrincipalIsAddedWhereNamesMayCollide",
          "SampleScenarios#aLargeChangeNamesItsRecords",
          "RareShapeScenarios#anOverrideTakesWhatTheAuditLogDenies",
          "RareShapeScenarios#aWitnessReturnsWithALockAndARetiredName",
          "RareShapeScenarios#aServerIsMissed",
          "RareShapeScenarios#aHelpDeskWithAnIdentityIsRemoved",
          "RareShapeScenarios#aRevokedBoxReturnsToItsNetwork",
          "RareShapeScenarios#anIosPortIsDoubtedBesideRadiusLoginsThatStopAndAreAnswered",
          "RareShapeScenarios#aDeviceWithManyIdleLinesIsHandedOver",
          "RareShapeScenarios#aRegionStandsStillThroughLargeEdits",
          "ClosedLinesTest#noOtherServerPermitsItWhileItsShardIsDown",
          "MarksAheadTest#onlyTheBoxThatLeavesANetworkWaitsForItsEdit",
          "TakenAddressTest#aBoxThatMovesKeepsItsShellsOnPortsThatTheFormerRecordDidNotUse",
          "LogoutTest#soItDoesWithNoExecOfTheFirstRunsIfTheBoxAnswersPrompts",
          "LogoutTest#withNoAccountingALogoutSparesTheNextRunOnThePortWhicheverServersItAsks",
          "LogoutTest#norIfItWasRevokedAloneThoughAnotherSignInOfThatTimeStillDoes",
          "UpgradeToNamesTest#aRenamedDevicesShellIsListedUnderTheIdThatItsMintGave",
          "StalledStepTest#aSenderThatWasReleasedLeavesTheShellsToTheReceiver",
          "RareShapeScenarios#aVetoIsSentAsADenialAndThenComesInAnOutline",
          "EmergencyTest#eachKindOfSignInHasItsOwnGrantsOnEveryPlatformAndInOneRegion",
          "EmergencyTest#theHealEndsItAndNoLaterCutBringsItBack",
          "EmergencyTest#twoPeopleExtendEmergencyGrantsAloneForTheShorterTimeThroughALossOfPower",
          "ServicesTest#aPasswordWorksAgainAndAgainOnEveryPlatformButOnlyUnderItsNameAndFromItsAddresses");

  @BeforeAll
  static void pickAfreshIfAsked() throws IOException, ReflectiveOperationException {
    if (Boolean.getBoolean("pick")) {
      var picker = new MomentPicker(Samples.emptyFolder(KIND));
      for (String scenarios : SCENARIOS) {
        picker.pickFrom(scenarios);
      }
    }
  }

  static IntStream levels() {
    int last = Boolean.getBoolean("pick") ? Level.NEWEST : LAST_RELEASED_LEVEL;
    return IntStream.rangeClosed(FIRST_LEVEL_WITH_MOMENTS, last);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void allThatALevelAddedOpensWhole(int level) throws IOException, ReflectiveOperationException {
    boolean fresh = Boolean.getBoolean("pick") && level == Level.NEWEST;
    Path folder = fresh ? Samples.freshFolder(KIND) : Samples.releasedFolder(level, KIND);
    var parts = new Parts();
    for (Path file : Samples.filesIn(folder)) {
      Moment moment = Moment.read(file);
      Tap.during(() -> check(moment, level, file), parts::note);
    }

    assertThat(parts.addedBy(level))
        .as("What no sample holds. See docs/internals/formats.md.")
        .isNotEmpty()
        .filteredOn(part -> !parts.held().contains(part) && !NEVER_STORED.contains(part))
        .filteredOn(part -> !part.matches(OF_PATCHES))
        .isEmpty();
  }

  /** Whatever a release left unread, or read in another way, it could not write again. */
  private static Replay check(Moment moment, int level, Path file)
      throws ReflectiveOperationException {
    Seat seat = moment.seat();
    Replay replay = seat.startFrom(moment.before());
    expectState(replay, moment.before(), seat, "before the entry of " + file);
    assertThat(replay.apply(moment.entry(), level)).as("%s", file).isEqualTo(moment.answers());
    expectState(replay, moment.after(), seat, "after the entry of " + file);
    expectState(seat.startFrom(moment.after()), moment.after(), seat, "at the end of " + file);
    return replay;
  }

  private static void expectState(Replay replay, byte[] stored, Seat seat, String when)
      throws ReflectiveOperationException {
    assertThat(SameState.is(stored, replay.snapshot(), seat.isDirectory()))
        .as("the same state " + when)
        .isTrue();
  }
}
