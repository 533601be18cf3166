package latchkey.feed;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import latchkey.model.Refused;
import latchkey.model.marks.LocalLocks;
import latchkey.model.marks.Marks;
import latchkey.wire.Codec;
import latchkey.wire.Feature;
import latchkey.wire.FrozenPart;
import org.jspecify.annotations.Nullable;

/**
 * One process's copy of the directory's state. It moves only forward, and only from one view that
 * the directory really had to a later one, so its index says exactly which marks it holds.
 *
 * <p>One thread changes it. Any may call {@link #knowledge}, its parts and {@link #touches}.
 */
public final class Mirror {
  /** Told of each move, after it is made. */
  public interface Listener {
    /** The view is now one index further, by this encoded delta. */
    void stepped(View view, byte[] delta);

    /** The view was replaced as a whole. */
    void jumped(View view);

    /** A patch has led to a later view of the same history. */
    default void patched(View view) {
      jumped(view);
    }
  }

  private static final Codec<Page.Part> PARTS = Codec.of(Page.Part.class);

  private static final Codec<Page.Ahead> AHEAD = Codec.of(Page.Ahead.class);

  private static final Codec<Page.Outlined> OUTLINES = Codec.of(Page.Outlined.class);

  private final Touches touches;
  private final Drafts drafts = new Drafts();
  private final List<Listener> listeners = new ArrayList<>();
  private final boolean freezes;

  /** The parts of the unfinished image, for {@link #freeze}. */
  private final List<Page.Part> collected = new ArrayList<>();

  private Image.@Nullable Assembly assembly;
  private @Nullable PatchAssembly patch;
  private volatile View view = View.EMPTY;

  /** Those that reach beyond the notices, in their order. */
  private final List<Page.Outlined> outlines = new ArrayList<>();

  private volatile Outlook noticed = Outlook.NONE;

  /** The notices, and then the outlines. */
  private volatile Outlook outlook = Outlook.NONE;

  private @Nullable Notices notices;
  private @Nullable RecentLosses losses;
  private @Nullable Prebuilder prebuilder;

  /** What its {@link #workshop} last wanted, if it has one. */
  private @Nullable Want wantedByWorkshop;

  public Mirror() {
    this(true, new Touches());
  }

  private Mirror(boolean freezes, Touches touches) {
    this.freezes = freezes;
    this.touches = touches;
  }

  /** One that cannot be frozen, and so never holds an image twice over. */
  public static Mirror ofServer() {
    return new Mirror(false, new Touches());
  }

  /**
   * A second mirror at this view, for a {@link ViewBuilder}. It writes this one's touches, which
   * may therefore be ahead of this view but are never behind it.
   */
  Mirror workshop() {
    assert !freezes && assembly == null;
    var workshop = new Mirror(false, touches);
    workshop.view = view;
    return workshop;
  }

  /** Moves to the next view of its workshop's, and tells each listener how that came about. */
  void adopt(View next, Consumer<Listener> tell) {
    assert next.index() > index();
    moveTo(next);
    listeners.forEach(tell);
  }

  void adopt(Want wanted) {
    assert wanted.after() == index();
    wantedByWorkshop = wanted;
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  void noteIn(Notices kept) {
    notices = kept;
  }

  void noteIn(RecentLosses kept) {
    losses = kept;
  }

  boolean keepsLosses() {
    return losses != null;
  }

  void takeViewsFrom(Prebuilder ahead) {
    prebuilder = ahead;
  }

  /** Read it before the view: it is emptied only once the view has all that it told of. */
  public Outlook outlook() {
    return outlook;
  }

  /** The locks must have been read just before: one leaves them only once it is in the view. */
  public Knowledge knowledge(LocalLocks localLocks) {
    return knowledge(localLocks, Unbuilt.NONE);
  }

  /** The same holds for the changes that are still to be built. */
  public Knowledge knowledge(LocalLocks localLocks, Unbuilt unbuilt) {
    return new Knowledge(localLocks, unbuilt, outlook, view);
  }

  /** The outlook without its outlines. */
  public Outlook noticed() {
    return noticed;
  }

  /** Up to this index, every mark is in the view or in the notices. */
  public long known() {
    return Math.max(noticed.reach(), index());
  }

  /** Up to this index, every mark is enforced, if only by a doubt. A lease may rest on that. */
  public long outlined() {
    return Math.max(outlook.reach(), index());
  }

  /** For a follower that has outlines or better up to this index, and all the notices. */
  public List<Page.Outlined> outlinesAfter(long index) {
    return outlines.stream().filter(it -> it.reach() > index).toList();
  }

  /** The chain at {@link #known}. */
  public long knownChain() {
    return noticed.isEmpty() ? view.chain() : noticed.chain();
  }

  public View view() {
    return view;
  }

  public long index() {
    return view.index();
  }

  /** The committed feature level, as far as this mirror knows. It never falls. */
  public int level() {
    return view.level();
  }

  public Touches touches() {
    return touches;
  }

  /** A member's log and snapshots hold only deltas and images. */
  public boolean takesPatches() {
    return !freezes;
  }

  public Want want() {
    if (wantedByWorkshop != null) {
      return wantedByWorkshop;
    }
    if (patch != null) {
      return patch.want(index());
    }
    return assembly == null
        ? new Want(index(), 0, 0)
        : new Want(index(), assembly.index, assembly.added());
  }

  /** Whether these deltas show that their sender had another view at this mirror's index. */
  public boolean isContradictedBy(Page.Deltas deltas) {
    return deltas.contradicts(view);
  }

  /**
   * Whether this part would finish an image of this era that is no later view of this mirror's
   * history, as far as their marks show. Each restore or override begins another era.
   */
  public boolean wouldLoseMarksBy(Page.Part last) {
    assert freezes;
    if (index() == 0
        || Eras.of(last.index()) != Eras.of(index())
        || Eras.mayHaveBegunAgain(index(), last.index())
        || last.index() <= index()
        || (last.number() > 0
            && (last.number() != collected.size()
                || collected.getFirst().index() != last.index()))) {
      return false;
    }
    List<Page.Part> earlier = collected.subList(0, last.number());
    var image = new Image.Assembly(earlier.isEmpty() ? last : earlier.getFirst());
    earlier.forEach(image::add);
    image.add(last);
    Marks theirs = image.done().marks();
    Marks own = view.marks();
    return !theirs.credentials().holdsAllOf(own.credentials(), theirs.horizon())
        || own.standings()
            .values()
            .filter(it -> it.revokedAt() > theirs.horizon())
            .anyMatch(
                it -> {
                  Marks.Standing same = theirs.standings().get(it.subjectId());
                  return same == null || same.revokedAt() < it.revokedAt();
                });
  }

  /** Takes what fits. Ignores what is old, repeated, beyond a gap, or from another history. */
  public void accept(Page page) {
    switch (page) {
      case Page.Deltas deltas when isContradictedBy(deltas) -> {}
      case Page.Deltas deltas -> {
        while (deltas.after() <= index() && index() < deltas.reach()) {
          stepBy(deltas.deltas().get((int) (index() - deltas.after())));
        }
      }
      case Page.Part part -> collect(part);
      case Page.Patched part -> collect(part);
      case Page.Ahead ahead -> {
        if (ahead.after() <= known() && known() < ahead.reach()) {
          noticed = noticed.with(ahead, known());
          layOutlines();
        }
      }
      case Page.Outlined more -> {
        if (more.after() <= outlined() && outlined() < more.reach()) {
          outlines.add(more);
          outlook = outlook.with(more, outlined());
        }
      }
    }
  }

  private void stepBy(byte[] delta) {
    Prebuilder.Built built = prebuilder == null ? null : prebuilder.take(view, delta);
    if (built == null) {
      built = Prebuilder.Built.of(view, delta, drafts, keepsLosses());
    } else {
      drafts.forget();
    }
    moveBy(built.step(), delta);
    if (losses != null) {
      losses.keep(built.before(), built.losses());
    }
  }

  /**
   * What this delta would lead to, without moving.
   *
   * @throws Refused if its edits do not fit; the directory publishes no such delta
   */
  public View.Step next(Delta delta) {
    return view.after(delta, drafts);
  }

  /** Moves by a delta of this process's own making. Throws as {@link #next} does. */
  public void step(Delta delta) {
    View.Step step = next(delta);
    take(step, Delta.CODEC.encode(delta, step.view().level()));
  }

  /** Moves by the step that {@link #next} has just given for this delta. */
  public void take(View.Step step, byte[] delta) {
    View next = step.view().withChain(Chain.after(view.chain(), delta));
    drafts.advance(next);
    moveBy(new View.Step(next, step.marks(), step.editedDevices()), delta);
  }

  private void moveBy(View.Step step, byte[] delta) {
    View next = step.view();
    touches.stepped(view, step);
    if (notices != null) {
      notices.stepped(view, next, step.marks(), delta);
    }
    moveTo(next);
    if (patch != null && (patch.first().after() > 0 || patch.first().index() <= next.index())) {
      patch = null;
    }
    if (assembly != null && assembly.index <= next.index()) {
      dropImage();
    }
    listeners.forEach(listener -> listener.stepped(next, delta));
  }

  /**
   * A directory restored from before a level's commit does not take that level from its mirrors.
   * Nor does one take back a growth, whose devices have moved.
   */
  private View withWhatNeverGoesBack(View target) {
    return target.atLeast(view.level()).with(view.growths());
  }

  public void jumpTo(View target) {
    View next = withWhatNeverGoesBack(target);
    dropImage();
    touches.touchEverything(next.index());
    if (notices != null) {
      notices.forget();
    }
    moveTo(next);
    listeners.forEach(listener -> listener.jumped(next));
  }

  private void moveTo(View next) {
    view = next;
    if (noticed.reach() <= next.index()) {
      noticed = Outlook.NONE;
    }
    outlines.removeIf(it -> it.reach() <= next.index());
    if (outlook.reach() <= next.index()) {
      layOutlines();
    }
  }

  private void layOutlines() {
    outlines.removeIf(it -> it.reach() <= known());
    Outlook laid = noticed;
    for (Page.Outlined page : outlines) {
      laid = laid.with(page, Math.max(laid.reach(), index()));
    }
    outlook = laid;
  }

  public FrozenPart freezeOutlook() {
    return FrozenPart.all(
        FrozenPart.of(AHEAD, noticed.isEmpty() ? List.of() : List.of(noticed.after(index()))),
        FrozenPart.of(OUTLINES, outlinesAfter(known())).onlyWith(Feature.NOTICES_EVERYWHERE));
  }

  /** After {@link #restore}. */
  public void restoreOutlook(DataInputStream in) throws IOException {
    noticed = Outlook.NONE;
    outlines.clear();
    layOutlines();
    AHEAD.readAll(in).forEach(this::accept);
    if (Feature.NOTICES_EVERYWHERE.isOnAt(level())) {
      OUTLINES.readAll(in).forEach(this::accept);
    }
  }

  /**
   * For a member's snapshot, a half-collected image included: every member must finish it alike.
   */
  public FrozenPart freeze() {
    assert freezes;
    View frozen = view;
    var unfinished = List.copyOf(collected);
    return (out, level) -> {
      PARTS.writeAll(new Image(frozen).allParts(), out, level);
      PARTS.writeAll(unfinished, out, level);
    };
  }

  public void restore(DataInputStream in) throws IOException {
    jumpTo(Image.assemble(PARTS.readAll(in)));
    PARTS.readAll(in).forEach(this::collect);
  }

  private void collect(Page.Part part) {
    if (part.index() <= index()) {
      return;
    }
    if (part.number() == 0) {
      dropImage();
      assembly = new Image.Assembly(part);
    }
    if (assembly == null || part.index() != assembly.index || part.number() != assembly.added()) {
      return;
    }
    assembly.add(part);
    if (assembly.added() == part.count()) {
      jumpTo(assembly.done());
    } else if (freezes) {
      collected.add(part);
    }
  }

  private void collect(Page.Patched page) {
    if (!takesPatches()
        || page.index() <= index()
        || (page.after() != 0 && page.after() != index())
        || (page.number() > 0 && (patch == null || !patch.isNext(page)))) {
      return;
    }
    // A page that turns out to be malformed ends its patch.
    PatchAssembly begun = patch;
    dropImage();
    if (begun == null || page.number() == 0) {
      begun = new PatchAssembly(page, view);
    } else {
      begun.add(page);
    }
    if (!begun.isComplete()) {
      patch = begun;
    } else if (page.after() == 0) {
      jumpTo(begun.done());
    } else {
      View next = withWhatNeverGoesBack(begun.done());
      touches.touchAll(begun.first().touches(), next.index());
      moveTo(next);
      listeners.forEach(listener -> listener.patched(next));
    }
  }

  private void dropImage() {
    patch = null;
    assembly = null;
    collected.clear();
  }
}
