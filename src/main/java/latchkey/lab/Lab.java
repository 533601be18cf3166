package latchkey.lab;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A cluster on this machine. Every method may be called from any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Lab implements AutoCloseable {
  public static final List<String> REGIONS = List.of("west", "central", "east");

  private Lab() {}

  /** Starts a lab in a new or empty folder, and returns once it serves. It ends with this JVM. */
  public static Lab up(Path dir, LabOptions options) {
    throw notYet();
  }

  public static Lab open(Path dir) {
    throw notYet();
  }

  public LabFile file() {
    throw notYet();
  }

  public void cut(String region) {
    throw notYet();
  }

  public void heal(String region) {
    throw notYet();
  }

  public void cutLink(String from, String to, boolean oneWay) {
    throw notYet();
  }

  public void healLink(String from, String to) {
    throw notYet();
  }

  public void kill(Collection<String> ids, boolean reboot) {
    throw notYet();
  }

  public void start(Collection<String> ids) {
    throw notYet();
  }

  public void pause(Collection<String> ids) {
    throw notYet();
  }

  public void resume(Collection<String> ids) {
    throw notYet();
  }

  public OptionalLong pid(String id) {
    throw notYet();
  }

  public Path log(String id) {
    throw notYet();
  }

  public Optional<String> leader(Collection<String> memberIds) {
    throw notYet();
  }

  public void awaitServing(Collection<String> serverIds, Duration patience) {
    throw notYet();
  }

  public void down() {
    throw notYet();
  }

  @Override
  public void close() {
    down();
  }

  private static UnsupportedOperationException notYet() {
    return new UnsupportedOperationException("the processes are not wired yet");
  }
}
