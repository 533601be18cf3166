package latchkey.server.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import latchkey.api.Outcome;
import latchkey.api.Problem;
import latchkey.api.Problem.Flaw;
import latchkey.model.Refusal;
import latchkey.model.Refused;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Ends a request with a problem document. */
public final class Rejection extends RuntimeException {
  private static final Map<String, Integer> RETRY_AFTER_S =
      Map.of(Refusal.OVERLOADED.code(), 1, Refusal.THROTTLED.code(), 15);

  private final transient Problem problem;

  public Rejection(int status, String code, String detail) {
    this(status, code, detail, null, null);
  }

  public Rejection(
      int status,
      String code,
      String detail,
      @Nullable Outcome outcome,
      @Nullable List<Flaw> errors) {
    this(
        new Problem(
            HttpResponseStatus.valueOf(status).reasonPhrase(),
            status,
            code,
            detail,
            outcome,
            errors));
  }

  private Rejection(Problem problem) {
    super(problem.detail(), null, false, false);
    this.problem = problem;
  }

  /** For a refusal that a change which this server has yet to hear of may have made untrue. */
  public static Rejection inACut(Refused refused) {
    Problem plain = of(refused, null).problem;
    return new Rejection(
        new Problem(
            plain.title(), plain.status(), plain.code(), plain.detail(), null, null, true, null));
  }

  /** For a mint whose device is in another region, which has not answered. */
  public static Rejection forWantOf(String region, Refused refused) {
    Problem plain = of(refused, null).problem;
    return new Rejection(
        new Problem(
            plain.title(), plain.status(), plain.code(), plain.detail(), null, null, null, region));
  }

  public static Rejection of(Refused refused, @Nullable Outcome outcome) {
    Refusal refusal = refused.refusal();
    return new Rejection(refusal.httpStatus(), refusal.code(), refused.getMessage(), outcome, null);
  }

  public Problem problem() {
    return problem;
  }

  Reply reply() {
    return new Reply(
        problem.status(),
        "application/problem+json",
        StreamedJson.object(this::fields),
        RETRY_AFTER_S.getOrDefault(problem.code(), 0));
  }

  private void fields(JsonGenerator json) {
    json.writeStringProperty("title", problem.title());
    json.writeNumberProperty("status", problem.status());
    json.writeStringProperty("code", problem.code());
    json.writeStringProperty("detail", problem.detail());
    if (problem.outcome() != null) {
      json.writeStringProperty("outcome", problem.outcome().word());
    }
    if (problem.cut() != null) {
      json.writeBooleanProperty("cut", problem.cut());
    }
    if (problem.deviceRegion() != null) {
      json.writeStringProperty("device_region", problem.deviceRegion());
    }
    if (problem.errors() != null) {
      json.writeArrayPropertyStart("errors");
      for (Flaw flaw : problem.errors()) {
        json.writeStartObject();
        json.writeStringProperty("pointer", flaw.pointer());
        json.writeStringProperty("detail", flaw.detail());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
  }
}
