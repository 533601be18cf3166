package latchkey.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import latchkey.consensus.Done;
import latchkey.consensus.StateMachine;
import latchkey.consensus.floor.FloorOverride;
import latchkey.feed.Delta;
import latchkey.feed.Eras;
import latchkey.feed.Mirror;
import latchkey.feed.ServiceRules;
import latchkey.feed.View;
import latchkey.model.Decision;
import latchkey.model.Digest;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import latchkey.model.credentials.SignIn;
import latchkey.model.credentials.Totp;
import latchkey.model.estate.Account;
import latchkey.model.estate.Edit;
import latchkey.model.estate.Enrolment;
import latchkey.model.estate.Estate;
import latchkey.model.estate.Inviter;
import latchkey.model.layout.Drains;
import latchkey.model.layout.Growth;
import latchkey.model.marks.LocalLock;
import latchkey.model.marks.Mark;
import latchkey.model.marks.Subject;
import latchkey.model.marks.Target;
import latchkey.model.policy.Authority;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;

/** The directory's state machine: the view that everyone mirrors, and what only it needs. */
final class DirectoryState implements StateMachine<DirectoryCommand> {
  /** Some index or bulk change, and when it was last seen. */
  private record Dated(long number, long timeMs) {}

  private static final Codec<Dated> DATED = Codec.of(Dated.class);
  private static final long BULK_PATIENCE_MS = 120_000;
  private static final int MAX_BULKS = 4;
  private static final int MAX_CHUNKS = 1000;

  private final Mirror mirror = new Mirror();
  private final CodeSteps codes = new CodeSteps();
  private final SecretSteps secrets = new SecretSteps();
  private final Answers changes = new Answers(Duration.ofDays(1));
  private final Overtaking overtaking = new Overtaking(changes, new RecentChanges());
  private final SpentProofs proofs = new SpentProofs();
  private final OwnMarks ownMarks = new OwnMarks();
  private final Answers signIns = new Answers(Duration.ofMinutes(2));
  private final Deque<Dated> pastIndexes = new ArrayDeque<>();
  private final Map<Long, Dated> bulks = new TreeMap<>();
  private final LastRestore lastRestore = new LastRestore();
  private final Tail tail = new Tail();
  final UnreadAudit unreadAudit = new UnreadAudit();
  final ServerRegister servers = new ServerRegister();
  private long nowMs;

  DirectoryState() {
    mirror.listen(tail);
  }

  Mirror mirror() {
    return mirror;
  }

  LastRestore lastRestore() {
    return lastRestore;
  }

  /** The time of the last entry, or 0 if none has come since a snapshot was loaded. */
  long nowMs() {
    return nowMs;
  }

  Locks locksOn(Subject subject) {
    boolean engineer = subject.kind() == Subject.Kind.PRINCIPAL;
    return new Locks(
        view().marks().lockOn(subject),
        engineer ? codes.lockOn(subject.principal(), nowMs) : 0,
        view().marks().olderLocksOn(subject));
  }

  CodeLocks codeLocksAfter(String subjectId, int most) {
    return new CodeLocks(
        codes
            .locks(nowMs)
            .filter(lock -> Subject.principal(lock.principal()).id().compareTo(subjectId) > 0)
            .limit(most)
            .toList());
  }

  @Override
  public void advance(long nowMs) {
    this.nowMs = nowMs;
    tail.noteEntry();
    changes.forgetOld(nowMs);
    signIns.forgetOld(nowMs);
    for (Dated bulk : List.copyOf(bulks.values())) {
      if (nowMs - bulk.timeMs() > BULK_PATIENCE_MS) {
        discard(bulk.number());
      }
    }
  }

  @Override
  public Decision apply(DirectoryCommand command) {
    return switch (command) {
      case DirectoryCommand.Proposed(Proposal proposal) -> decide(proposal);
      case DirectoryCommand.Found(Account admin, int level) ->
          isFounded() ? Done.DONE : found(admin, level);
      case DirectoryCommand.Raise(int level) -> raise(level);
      case DirectoryCommand.Upgrade(int level, long basis, List<Subject> retired) ->
          raise(level, new Delta.Upgraded(level, retired, basis != NamesUpgrade.basisOf(view())));
      case DirectoryCommand.Regain(int level, long index) -> regain(level, index);
      case DirectoryCommand.Advance(Growth growth) -> advance(growth);
      case DirectoryCommand.AdvanceDrain(Drains.Progress progress) ->
          settle(view().drains().after(progress, view().index() + 1));
      case DirectoryCommand.Enlist report -> servers.take(report, nowMs, level());
      case DirectoryCommand.Prune(long markLifetimeMs) -> prune(markLifetimeMs);
      case DirectoryCommand.AddSalt(long salt) ->
          needsSalt()
              ? publish(new Delta.Salted(salt, Feature.SALTED_SIGN_INS.isOnAt(level())))
              : Done.DONE;
      case DirectoryCommand.Rescue(Account admin) -> rescue(admin);
      // These hold even if they shut out the last admin, whom a rescue then replaces.
      case DirectoryCommand.Deny(LateDenials late) -> lastRestore.take(late, mirror);
      case DirectoryCommand.DenyAudited(AuditedDenials lost) ->
          lastRestore.take(lost, unreadAudit, mirror);
      case DirectoryCommand.EndReading(long untilMs) -> {
        unreadAudit.endUpTo(untilMs);
        yield Done.DONE;
      }
    };
  }

  /**
   * Saved marks may be gone, so every credential from before dies. The index leaps past any that a
   * witness may hold, or the witness would take later marks for ones that it has.
   */
  @Override
  public void enterEra(long chosen) {
    // The output of one restore may be used again hours later, and must then get higher indexes.
    long era =
        Feature.LOGIN_NAMES.isOnAt(level())
            ? Math.max(FloorOverride.eraBegunAt(chosen, nowMs), Eras.of(view().index()) + 1)
            : chosen;
    long[] unsure = tail.chains();
    long basis = view().index() - unsure.length;
    if (view().index() > 0 && Feature.AUDITED_OVERRIDES.isOnAt(level())) {
      unreadAudit.add(
          new UnreadAudit.Period(
              basis, lastSeenAtOrBelow(basis), nowMs, new long[] {view().index()}));
    }
    lastRestore.enterEra(era, basis, view(), unsure, FloorOverride.secondInEra(chosen, nowMs));
    View next =
        view()
            .renumbered(
                Math.max(view().index() + 1, lastRestore.firstIndexOf(era)),
                basis,
                LastRestore.both(unsure, changes.printsAfter(basis)));
    // A restored view has no index yet, and its restore has seen to the passwords.
    mirror.jumpTo(view().index() > 0 ? ServiceRules.withPasswordsHeld(next) : next);
    bulks.clear();
    codes.spendAll(nowMs);
  }

  private long lastSeenAtOrBelow(long index) {
    return pastIndexes.stream()
        .filter(it -> it.number() <= index)
        .mapToLong(Dated::timeMs)
        .max()
        .orElse(0);
  }

  boolean needsSalt() {
    return view().names().needSalt();
  }

  boolean isFounded() {
    return !view().estate().accounts().buckets().isEmpty();
  }

  private Saved found(Account admin, int level) {
    publish(new Delta.Edited(admin.edits()));
    return raise(level, new Delta.Raised(level));
  }

  private Saved rescue(Account admin) {
    if (!AdminRescue.isDue(view())
        || view().estate().accounts().get(admin.principal().name()) != null) {
      throw new Refused(Refusal.CONFLICT);
    }
    return publish(new Delta.Edited(admin.edits()));
  }

  /** With no list of the names that are barred, or that a lost history retired, all must be. */
  private Saved raise(int level) {
    boolean gainsNames = Feature.LOGIN_NAMES.isOnAt(level) && !Feature.LOGIN_NAMES.isOnAt(level());
    return raise(
        level, gainsNames ? new Delta.Upgraded(level, List.of(), true) : new Delta.Raised(level));
  }

  private Saved raise(int level, Delta commit) {
    if (level <= level()) {
      return new Saved(view().index());
    }
    if (!Feature.CODES_BY_SECRET.isOnAt(level())) {
      Map<String, Long> sincePlan =
          Feature.DATED_SPENDS.isOnAt(level)
              ? signIns.signInsFrom(overtaking.lastPlan())
              : Map.of();
      codes
          .recent(nowMs)
          .forEach((name, step) -> inheritSpend(name, step, sincePlan.getOrDefault(name, 0L)));
    }
    Saved saved = publish(commit);
    lastRestore.noteDevices(view());
    return saved;
  }

  /** An override below level 4 left no note of its basis. An index that was seen is no higher. */
  private Saved regain(int level, long witnessIndex) {
    boolean unnoted = !Feature.CAUTIOUS_RESTORES.isOnAt(level());
    Saved saved = raise(level);
    if (unnoted) {
      long seen =
          Eras.newestBeside(witnessIndex, pastIndexes.stream().mapToLong(Dated::number).toArray());
      lastRestore.noteOverride(Math.max(seen, Eras.firstIndexOf(Eras.of(witnessIndex))), view());
    }
    return saved;
  }

  /**
   * A secret leaves its engineer by a change of the estate, and that leaves a mark on the name.
   *
   * @param sincePlan how many steps the engineer is known to have spent since the last such change
   */
  private void inheritSpend(String name, long step, long sincePlan) {
    Account account = view().estate().accounts().get(name);
    boolean marked = view().marks().standings().get(Subject.principal(name).id()) != null;
    long lastBeforePlan = Totp.stepAt(overtaking.lastPlanAtMs()) + 1;
    if (marked && sincePlan > 0) {
      secrets.spentByAny(Math.min(step - sincePlan, lastBeforePlan));
    }
    boolean mayHaveMoved = marked && sincePlan == 0 && step <= lastBeforePlan;
    long version = account == null || mayHaveMoved ? SecretSteps.MOVED : account.enrolmentVersion();
    secrets.spent(SecretSteps.UNKNOWN, name, version, step);
  }

  private Decision decide(Proposal proposal) {
    return switch (proposal) {
      case Proposal.WriteMarks(Proposal.Origin origin, List<Mark> marks) ->
          change(
              origin,
              by -> ChangeRules.checkMayMark(by, marks, view(), nowMs),
              () -> write(origin.by(), marks));
      case Proposal.ApplyEdits(Proposal.Origin origin, List<Edit> edits) ->
          change(
              origin,
              by -> checkMayEdit(by, List.of(edits)),
              () -> publish(new Delta.Edited(edits)));
      case Proposal.SaveLocalLocks(Digest attempt, List<LocalLock> locks) ->
          changes.once(
              attempt,
              attempt,
              nowMs,
              () -> publish(new Delta.Marked(LocalLockRules.saving(locks, view()))));
      case Proposal.LiftLocalLocks(Proposal.WriteMarks asked, List<LocalLock> locks) ->
          change(
              asked.origin(),
              by -> ChangeRules.checkMayMark(by, asked.marks(), view(), nowMs),
              () ->
                  write(asked.origin().by(), LocalLockRules.lifting(asked.marks(), locks, view())));
      case Proposal.CloseNames(Proposal.Origin origin, Delta.Closed closed) ->
          change(
              origin,
              by -> ChangeRules.checkAdmin(by, view(), nowMs),
              () -> {
                ChangeRules.checkClose(closed, view());
                return publish(closed);
              });
      case Proposal.Stage stage -> stage(stage);
      case Proposal.SwitchOn switchOn -> switchOn(switchOn);
      case Proposal.SpendCode spend ->
          signIns.once(spend.attempt(), spend.attempt(), nowMs, () -> signIn(spend));
      case Proposal.SpendProof spend ->
          signIns.once(
              spend.attempt(), spend.attempt(), nowMs, () -> proofs.spend(spend, view(), nowMs));
      case Proposal.Enrol enrol -> enrol(enrol);
      case Proposal.Resolve question -> resolve(question);
      case Proposal.Rehome(SignIn by, Drains.Order order) -> {
        ChangeRules.checkAdmin(by, view(), nowMs);
        yield settle(view().growths().after(order, view().index() + 1, view().level()));
      }
      case Proposal.Grow(SignIn by, Growth growth) -> grow(by, growth);
      case Proposal.ApplyPlan(long basis, Proposal.ApplyEdits change, Footprint footprint) ->
          unlessOvertaken(basis, footprint, change.origin(), change, List.of(change.edits()));
      case Proposal.SwitchOnPlan(long basis, Proposal.SwitchOn change, Footprint footprint) -> {
        try {
          yield unlessOvertaken(
              basis, footprint, change.origin(), change, view().chunksOf(change.bulk()));
        } finally {
          discard(change.bulk());
        }
      }
    };
  }

  /** The refusal is not remembered, so that the same request can come again with a new plan. */
  private Decision unlessOvertaken(
      long basis,
      Footprint footprint,
      Proposal.Origin origin,
      Proposal change,
      List<List<Edit>> chunks) {
    if (!changes.has(origin.id())) {
      overtaking.checkPlan(basis, footprint, chunks, view());
    }
    Estate before = view().estate();
    Decision result = decide(change);
    if (view().estate() != before) {
      overtaking.notePlan(footprint, chunks, (Saved) result, view(), nowMs);
    }
    return result;
  }

  /** A retry must reach its earlier answer, whatever has become of its groups or its author. */
  private Resolved resolve(Proposal.Resolve question) {
    List<Target> targets = question.targets();
    try {
      ChangeRules.authorityOf(question.by(), view(), nowMs).require(Resolved.needFor(targets));
      return Resolved.in(view(), targets);
    } catch (Refused refused) {
      if (!changes.has(question.id())) {
        throw refused;
      }
      return Resolved.asNamed(targets);
    }
  }

  /**
   * A retry is answered even if its sign-in has died since: the change itself may have killed it.
   */
  private Decision change(
      Proposal.Origin origin, Consumer<SignIn> checkRight, Supplier<Decision> decide) {
    Proposal.Origin.Former former = origin.former().orElse(null);
    if (former != null && changes.has(former.id(), former.content())) {
      return changes.once(former.id(), former.content(), nowMs, decide);
    }
    if (!changes.has(origin.id())) {
      checkRight.accept(origin.by());
    }
    Decision result = changes.once(origin.id(), origin.content(), nowMs, decide);
    // A retry may also go to a server that has yet to hear of the new level.
    return former == null || changes.has(former.id())
        ? result
        : changes.once(former.id(), former.content(), nowMs, () -> result);
  }

  private void checkMayEdit(SignIn by, List<List<Edit>> chunks) {
    ChangeRules.authorityOf(by, view(), nowMs)
        .checkMayEdit(chunks.stream().flatMap(List::stream), view().marks(), level());
  }

  private Saved write(SignIn by, List<Mark> marks) {
    boolean guarded = Feature.GUARDED_CHANGES.isOnAt(level());
    boolean blind = guarded && !Authority.of(view().estate(), by.principal()).seesCodeLocks();
    var codeUnlocks = new ArrayList<String>();
    for (Mark mark : marks) {
      // Release 0.3.0 could begin an era whose indexes are as high as those numbers.
      boolean ordinary =
          guarded && locksOn(mark.subject()).ofOperators().standing().contains(mark.lock());
      if (LocalLock.isNumber(mark.lock()) && Feature.LOCAL_LOCKS.isOnAt(level()) && !ordinary) {
        LocalLockRules.checkLifts(mark);
        continue;
      }
      if (mark.kind() != Mark.Kind.UNLOCK) {
        ChangeRules.checkKnown(mark.subject(), view().estate());
        continue;
      }
      Locks locks = locksOn(mark.subject());
      if (locks.standing().isEmpty()) {
        ChangeRules.checkKnown(mark.subject(), view().estate());
      }
      if (blind) {
        ChangeRules.checkBlindUnlock(mark, locks, marks);
      } else {
        ChangeRules.checkUnlock(mark, locks);
      }
      if (mark.lock() != 0 && mark.lock() == locks.byWrongCodes()) {
        codeUnlocks.add(mark.subject().principal());
      }
    }
    Saved saved = publish(new Delta.Marked(ownMarks.take(by, marks, view(), nowMs)));
    codeUnlocks.forEach(codes::unlock);
    return saved;
  }

  private Saved grow(SignIn by, Growth growth) {
    ChangeRules.checkAdmin(by, view(), nowMs);
    Growth latest = view().growths().latestIn(growth.region());
    if (latest != null && latest.to() == growth.to()) {
      return new Saved(view().index());
    }
    if (latest != null && (!latest.isFinished() || latest.to() != growth.from())) {
      throw new Refused(
          Refusal.CONFLICT, "The region is growing already. Try again once it has finished.");
    }
    if (view().drains().isBusy(growth.region())) {
      throw new Refused(
          Refusal.CONFLICT,
          "A drain is moving the region's devices. Try again once it has finished.");
    }
    return advance(growth.at(0, 0));
  }

  private Saved settle(Drains drains) {
    return drains.equals(view().drains())
        ? new Saved(view().index())
        : publish(new Delta.Drained(drains));
  }

  /** A directory that has lost state learns of a whole growth again in this way. */
  private Saved advance(Growth growth) {
    return view().growths().with(growth).equals(view().growths())
        ? new Saved(view().index())
        : publish(new Delta.Grown(growth));
  }

  private Done stage(Proposal.Stage stage) {
    checkMayEdit(stage.by(), List.of(stage.edits()));
    int have = view().chunksOf(stage.bulk()).size();
    if (stage.number() > have) {
      throw bulkLost();
    }
    if (have >= MAX_CHUNKS || (have == 0 && bulks.size() >= MAX_BULKS)) {
      throw new Refused(
          Refusal.CONFLICT, "Too many bulk changes are under way, or this one is too large.");
    }
    if (stage.number() == have) {
      bulks.put(stage.bulk(), new Dated(stage.bulk(), nowMs));
      publish(new Delta.Staged(stage.bulk(), stage.edits()));
    }
    return Done.DONE;
  }

  private Decision switchOn(Proposal.SwitchOn switchOn) {
    long bulk = switchOn.bulk();
    if (!changes.has(switchOn.origin().id()) && view().chunksOf(bulk).size() != switchOn.chunks()) {
      throw bulkLost();
    }
    try {
      return change(
          switchOn.origin(),
          by -> checkMayEdit(by, view().chunksOf(bulk)),
          () -> publish(new Delta.SwitchedOn(bulk)));
    } finally {
      discard(bulk);
    }
  }

  private void discard(long bulk) {
    bulks.remove(bulk);
    if (view().staged().containsKey(bulk)) {
      publish(new Delta.Discarded(bulk));
    }
  }

  private SignIn signIn(Proposal.SpendCode spend) {
    String name = spend.principal();
    Proposal.Terms terms = spend.terms();
    Account account = view().estate().accounts().get(name);
    if (account == null || account.enrolmentVersion() != spend.enrolmentVersion()) {
      throw new Refused(Refusal.BAD_CREDENTIALS);
    }
    Locks locks = locksOn(Subject.principal(name));
    if (!locks.standing().isEmpty()) {
      throw new Refused(locks.byOperator() != 0 ? Refusal.LOCKED : Refusal.CODE_LOCKED);
    }
    CodeSteps.Verdict verdict =
        spend(name, spend.enrolmentVersion(), spend.secret(), spend.matches());
    if (verdict == CodeSteps.Verdict.SPENT) {
      return new SignIn(
          name,
          terms.serial(),
          0,
          view().index(),
          nowMs + terms.signInLifetimeMs(),
          view().saltAt(view().index()));
    }
    if (verdict == CodeSteps.Verdict.WRONG && codes.countWrong(name) >= terms.wrongCodeLimit()) {
      codes.lock(name, newCodeLockNumber(), nowMs + terms.codeLockMs());
    }
    throw new Refused(Refusal.BAD_CREDENTIALS);
  }

  /**
   * A number for an unlock to name. Level 1 takes an index for it. But anyone can watch the index,
   * and only a right password earns this lock, so the number is now the time.
   */
  private long newCodeLockNumber() {
    return !Feature.CODES_BY_SECRET.isOnAt(level())
        ? publish(new Delta.Marked(List.of())).index()
        : nowMs;
  }

  private CodeSteps.Verdict spend(
      String name, long enrolmentVersion, Digest secret, long[] matches) {
    secrets.forgetBefore(CodeSteps.oldestThatMatters(nowMs));
    CodeSteps.Verdict verdict =
        codes.spend(name, matches, secrets.lastStep(secret, view().estate()), nowMs);
    if (verdict == CodeSteps.Verdict.SPENT && Feature.CODES_BY_SECRET.isOnAt(level())) {
      secrets.spent(secret, name, enrolmentVersion, codes.lastStep(name));
    }
    return verdict;
  }

  private Saved enrol(Proposal.Enrol enrol) {
    String name = enrol.invitation().user();
    Account account = view().estate().accounts().get(name);
    if (account != null && account.enrolmentVersion() == enrol.enrolment().version()) {
      long savedAt = changes.savedAt(enrol.invitation().request());
      return new Saved(savedAt != 0 ? savedAt : view().index());
    }
    enrol.invitation().checkOpen(view().estate(), view().marks(), level(), nowMs);
    if (view().isOfAnotherHistory(enrol.invitation().by())) {
      throw new Refused(
          Refusal.BAD_INVITATION, "The invitation ended with a restore. Ask an admin for another.");
    }
    overtaking.checkEnrolment(enrol);
    if (spend(name, enrol.enrolment().version(), enrol.secret(), enrol.matches())
        != CodeSteps.Verdict.SPENT) {
      throw new Refused(
          Refusal.BAD_CREDENTIALS,
          "The code is wrong or spent. Try the next one, and check your phone's clock.");
    }
    boolean guarded = Feature.GUARDED_CHANGES.isOnAt(level());
    Authority inviter = Authority.of(view().estate(), enrol.invitation().by().principal());
    Enrolment enrolment = enrol.enrolment().invitedBy(inviter.asInviter().filter(_ -> guarded));
    Saved saved = publish(new Delta.Edited(List.of(new Edit.PutEnrolment(name, enrolment))));
    if (guarded) {
      overtaking.noteEnrolment(enrol, saved, view(), nowMs);
    }
    return saved;
  }

  private Done prune(long markLifetimeMs) {
    unreadAudit.endUpTo(nowMs - markLifetimeMs);
    long horizon = 0;
    while (!pastIndexes.isEmpty() && nowMs - pastIndexes.getFirst().timeMs() >= markLifetimeMs) {
      horizon = pastIndexes.removeFirst().number();
    }
    boolean unseen = pastIndexes.isEmpty() || pastIndexes.getLast().number() < view().index();
    if (unseen) {
      pastIndexes.addLast(new Dated(view().index(), nowMs));
    }
    if (horizon > view().marks().horizon()) {
      publish(new Delta.HorizonMoved(horizon));
    }
    return Done.DONE;
  }

  /** Changes nothing unless the whole delta fits. */
  private Saved publish(Delta delta) {
    View.Step step = mirror.next(delta);
    Estate before = view().estate();
    if (step.view().estate() != before
        || step.marks().stream().anyMatch(mark -> couldShutOut(mark, before))) {
      ChangeRules.checkAnAdminRemains(step.view());
    }
    if (step.view().estate() != before) {
      Inviter.checkNoneGains(before, step.view().estate());
    }
    mirror.take(step, Delta.CODEC.encode(delta, step.view().level()));
    return new Saved(view().index());
  }

  private static boolean couldShutOut(Mark mark, Estate estate) {
    return !mark.subject().kind().isCredential() && estate.isAdmin(mark.subject().principal());
  }

  private static Refused bulkLost() {
    return new Refused(
        Refusal.CONFLICT, "The bulk change stalled and was dropped. Apply it again.");
  }

  private View view() {
    return mirror.view();
  }

  @Override
  public int level() {
    return mirror.level();
  }

  @Override
  public int snapshotVersion(int level) {
    return level;
  }

  @Override
  public FrozenPart freeze() {
    return FrozenPart.all(
        mirror.freeze(),
        codes.freeze(),
        changes.freeze(),
        signIns.freeze(),
        FrozenPart.of(DATED, pastIndexes),
        FrozenPart.of(DATED, bulks.values()),
        secrets.freeze(),
        lastRestore.freeze(),
        servers.freeze(),
        tail.freeze(),
        overtaking.recent().freeze(),
        ownMarks.freeze(),
        proofs.freeze(),
        unreadAudit.freeze());
  }

  @Override
  public void restore(DataInputStream in, int version) throws IOException {
    nowMs = 0;
    mirror.restore(in);
    codes.restore(in);
    changes.restore(in);
    signIns.restore(in);
    pastIndexes.clear();
    pastIndexes.addAll(DATED.readAll(in));
    bulks.clear();
    DATED.readAll(in).forEach(bulk -> bulks.put(bulk.number(), bulk));
    secrets.restore(in, version);
    lastRestore.restore(in, version);
    servers.restore(in, version);
    tail.restore(in, version);
    overtaking.recent().restore(in, version);
    ownMarks.restore(in, version);
    proofs.restore(in, version);
    unreadAudit.restore(in, version);
  }
}
