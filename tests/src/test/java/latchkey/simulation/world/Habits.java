package latchkey.simulation.world;

/**
 * What a box tells the broker about its shells. Each record that it sends has a task id.
 *
 * @param givesElapsed its stop records say how long the shell ran
 * @param givesTimes its records say when they were made, by its own clock
 * @param asksExec it asks before it opens a shell, so one login can carry several
 */
public record Habits(
    boolean sendsStarts,
    boolean sendsStops,
    boolean givesElapsed,
    boolean givesTimes,
    boolean asksExec) {
  public static final Habits THOROUGH = new Habits(true, true, true, true, true);
}
