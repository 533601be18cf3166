package latchkey.server.api.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * One path of the API. Both functions run on a connection's thread, so neither may block, and
 * either may throw a {@link Rejection} or a {@link latchkey.model.Refused}.
 *
 * @param bodyLimit from the headers alone, how many bytes of body this caller may send
 */
public record Endpoint(
    String method,
    String path,
    ToIntFunction<Call> bodyLimit,
    Function<Call, CompletableFuture<Reply>> answer) {

  public static Endpoint get(String path, Function<Call, CompletableFuture<Reply>> answer) {
    return new Endpoint("GET", path, _ -> 0, answer);
  }

  public static Endpoint post(
      String path, ToIntFunction<Call> bodyLimit, Function<Call, CompletableFuture<Reply>> answer) {
    return new Endpoint("POST", path, bodyLimit, answer);
  }
}
