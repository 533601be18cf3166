package latchkey.drill.load.client;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import latchkey.api.MarkSpec;
import latchkey.api.MarksRequest;
import latchkey.api.SubjectKind;
import latchkey.client.Client;
import latchkey.drill.history.Call;
import latchkey.drill.history.Change;
import latchkey.drill.history.Mark;
import latchkey.drill.load.plan.Stage;

/** Submits marks with an admin's sign-in, or a job's logout with its own, and records them. */
public record Admin(Stage stage, Api api, String credential) {
  /** The API's limit on one request. */
  public static final int MOST_MARKS = 5_000;

  /** Tells the last try of the request, which is a YES if it was saved. */
  public void submit(Change.Origin origin, List<Mark> marks, int region, Consumer<Call> then) {
    send(origin, marks, marks.stream().map(Admin::spec).toList(), region, then);
  }

  /** Names the lock by its index, since a server that lags may not know of it yet. */
  public void unlock(Mark lock, long lockIndex, int region, Consumer<Call> then) {
    var unlock = new Mark(Mark.Kind.UNLOCK, lock.subject(), lock.name());
    send(
        Change.Origin.STEADY,
        List.of(unlock),
        List.of(spec(unlock).releasing(lockIndex)),
        region,
        then);
  }

  private void send(
      Change.Origin origin,
      List<Mark> marks,
      List<MarkSpec> specs,
      int region,
      Consumer<Call> then) {
    stage.recorder().begin();
    api.mark(
        credential,
        new MarksRequest(Client.newRequestId(), specs),
        stage.plan().servers(region).any(stage.random()),
        result -> {
          stage.recorder().finish(new Change(origin, marks, result.calls()));
          then.accept(result.last());
        });
  }

  private static MarkSpec spec(Mark mark) {
    return MarkSpec.of(
        mark.kind().name().toLowerCase(Locale.ROOT),
        SubjectKind.valueOf(mark.subject().name()),
        mark.name(),
        "drill");
  }
}
