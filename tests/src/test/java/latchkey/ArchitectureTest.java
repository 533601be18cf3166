package latchkey;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.regex.Pattern;
import latchkey.wire.Feature;
import latchkey.wire.Level;
import org.junit.jupiter.api.Test;

/** Keeps the direction of the arrows, and keeps the machine out of the logic. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT = Product.CLASSES;

  /** Each uses only those before it. A package that is not listed counts as part of its parent. */
  private static final List<String> ORDER =
      List.of(
          "runtime",
          "wire",
          "model",
          "feed",
          "linux",
          "tacacs",
          "radius",
          "link",
          "consensus",
          "directory",
          "store",
          "audit",
          "audit.columns",
          "audit.disk",
          "server",
          "server.audit",
          "server.metrics",
          "server.device",
          "server.disconnect",
          "api",
          "server.api",
          "client",
          "server.snapshot",
          "restore",
          "config",
          "export",
          "node",
          "lab",
          "drill",
          "cli");

  /** What a simulation runs unchanged. Their subpackages hold the parts that touch a machine. */
  private static final String[] LOGIC = {
    "latchkey.wire",
    "latchkey.model..",
    "latchkey.feed",
    "latchkey.consensus",
    "latchkey.directory",
    "latchkey.store..",
    "latchkey.audit",
    "latchkey.server",
    "latchkey.server.signin",
    "latchkey.server.login",
    "latchkey.server.decide",
    "latchkey.server.lease",
    "latchkey.server.admin",
    "latchkey.server.migration"
  };

  /** Sockets, files, threads and unseeded randomness. */
  private static final Pattern MACHINE_CLASSES =
      Pattern.compile(
          String.join(
              "|",
              "io\\.netty\\..*",
              "latchkey\\.linux\\..*",
              "java\\.net\\.\\w*Socket",
              "java\\.nio\\.(file|channels)\\..*",
              "java\\.io\\.\\w*File\\w*",
              "java\\.lang\\.(Thread|ProcessBuilder)",
              "java\\.util\\.Timer",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|ThreadLocalRandom)",
              "java\\.security\\.SecureRandom",
              "java\\.time\\.Clock",
              "latchkey\\.link\\.(NettyLoop|TlsLink|LinkListener)"));

  /** The same, and clocks, where the class has innocent uses too. */
  private static final Pattern MACHINE_CALLS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(currentTimeMillis|nanoTime)\\(\\)",
              "java\\.time\\.\\w+\\.now\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\..*\\.parallel(Stream)?\\(\\)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor).*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*"));

  @Test
  void everyPackageHasAPlaceInTheOrder() {
    classes()
        .should()
        .resideInAnyPackage(
            ORDER.stream().map(name -> "latchkey." + name + "..").toArray(String[]::new))
        .check(PRODUCT);
  }

  @Test
  void aPackageUsesOnlyThoseBeforeIt() {
    for (String name : ORDER) {
      int place = ORDER.indexOf(name);
      noClasses()
          .that(describe("are in " + name, (JavaClass user) -> placeOf(user) == place))
          .should()
          .dependOnClassesThat(describe("come later", used -> placeOf(used) > place))
          .allowEmptyShould(true)
          .check(PRODUCT);
    }
  }

  @Test
  void theProtocolsStandAlone() {
    for (String protocol : List.of("latchkey.tacacs..", "latchkey.radius..")) {
      noClasses()
          .that()
          .resideInAPackage(protocol)
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("latchkey..")
                  .and(not(resideInAnyPackage(protocol, "latchkey.runtime", "latchkey.linux"))))
          .check(PRODUCT);
    }
  }

  @Test
  void theLogicHoldsNoSocketFileThreadClockOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(LOGIC)
        .should()
        .dependOnClassesThat(
            describe(
                "belong to a machine", used -> MACHINE_CLASSES.matcher(used.getName()).matches()))
        .orShould()
        .accessTargetWhere(
            describe(
                "it reads a machine",
                (JavaAccess<?> call) ->
                    MACHINE_CALLS.matcher(call.getTarget().getFullName()).matches()))
        .check(PRODUCT);
  }

  /** A server's jar has no lab. {@code Main} calls it only in a process that a lab launched. */
  @Test
  void onlyTheLabsOwnCommandsUseIt() {
    noClasses()
        .that()
        .resideInAPackage("latchkey.cli")
        .and()
        .haveNameNotMatching(".*\\.((Demo|Drill|Lab)Command|Rehearsal|Main)\\b.*")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("latchkey.lab..", "latchkey.drill..")
        .check(PRODUCT);
  }

  /**
   * A lease may rest on notices and local locks, which a view lacks. Those that are let off plan a
   * change that the directory judges again, describe one view, or can only add a denial.
   */
  @Test
  void aServerJudgesByAllThatItKnows() {
    noClasses()
        .that()
        .resideInAPackage("latchkey.server..")
        .and()
        .haveNameNotMatching(
            ".*\\.(Changes|ChangeEndpoints|Enrolments|EstateEdits|Marking|Unlocking|Explanation|ConsoleLookUps|Rows|DeadLines|Foresight)(\\$.*)?")
        .should()
        .accessTargetWhere(
            describe(
                "a view's own judgement, in place of Knowledge's",
                (JavaAccess<?> it) ->
                    (it.getTargetOwner().getSimpleName() + '.' + it.getName())
                        .matches(
                            "Authority.of|Marks.(against|againstUse|lockOn)|View.(against|againstUse|whyDead)")))
        .check(PRODUCT);
  }

  /**
   * The engines of old levels are reached only from where a member applies its log or sends what an
   * old log still owes, and from the upgrade.
   */
  @Test
  void nothingThatServesDependsOnTheMigration() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..migration..")
        .and()
        .haveNameNotMatching(
            "latchkey\\.(store\\.(Store(State|Member|Client|Command)|logins\\.(Named)?Lines|moves\\.Parcel)"
                + "|server\\.admin\\.Upgrades)(\\$.*)?")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..migration..")
        .check(PRODUCT);
  }

  /**
   * Only what replays or reads old data needs to. The specs that are let off also plan the edits
   * that a restore replays onto an old backup.
   */
  @Test
  void nothingThatServesAsksForAFeatureOfAnOlderLevel() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "latchkey.server..",
            "latchkey.audit..",
            "latchkey.consensus..",
            "latchkey.link..",
            "latchkey.cli..")
        .and()
        .resideOutsideOfPackage("..migration..")
        .and()
        .haveNameNotMatching(".*\\.server\\.api\\.((Grant|Identity|Upstream)?Specs|PlatformPlan)")
        .should()
        .accessFieldWhere(
            describe(
                "it is a feature that is always on",
                it ->
                    it.getTargetOwner().isEquivalentTo(Feature.class)
                        && Feature.valueOf(it.getName()).isOnAt(Level.OLDEST_SERVED)))
        .check(PRODUCT);
  }

  /** Otherwise a lab's slow disk would miss it. */
  @Test
  void everySyncGoesThroughOnePlace() {
    noClasses()
        .that()
        .doNotHaveFullyQualifiedName("latchkey.linux.Syncs")
        .should()
        .callMethod(FileChannel.class, "force", boolean.class)
        .check(PRODUCT);
  }

  @Test
  void theCheckerSharesNoCodeWithTheBroker() {
    noClasses()
        .that()
        .resideInAnyPackage("latchkey.drill.check..", "latchkey.drill.report..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "latchkey.model..",
            "latchkey.feed",
            "latchkey.directory",
            "latchkey.store..",
            "latchkey.server..")
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  /** The place of the nearest listed package, or -1 for a library's class. */
  private static int placeOf(JavaClass type) {
    String name = type.getPackageName();
    while (name.startsWith("latchkey.")) {
      int place = ORDER.indexOf(name.substring("latchkey.".length()));
      if (place >= 0) {
        return place;
      }
      name = name.substring(0, name.lastIndexOf('.'));
    }
    return -1;
  }
}
