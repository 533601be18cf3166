package latchkey.drill;

import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Function;
import latchkey.api.Json;
import latchkey.client.Transport;
import latchkey.config.LabFile;
import latchkey.drill.history.Answer;
import latchkey.drill.history.Clock;
import latchkey.drill.history.Probe;
import latchkey.drill.load.client.Heard;
import latchkey.lab.demo.Terminal;
import latchkey.model.Refusal;
import latchkey.tacacs.AuthenticationReply;
import latchkey.tacacs.AuthorizationReply;
import latchkey.tacacs.MalformedPacketException;
import org.jspecify.annotations.Nullable;

/** Asks one server, once for each request, and notes what came back as the load would. */
record Prober(LabFile lab, LabFile.Server server, Transport transport, Clock clock) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Said(Answer answer, String message) {}

  private interface DeviceRequest {
    Said send() throws IOException, MalformedPacketException;
  }

  /** A GET if there is no body. {@code keep} takes the reply of a yes, and gives its state. */
  <T> Probe call(
      String path,
      @Nullable String credential,
      @Nullable Object body,
      Class<T> shape,
      Function<T, String> keep) {
    var request =
        new Transport.Request(path, credential, body == null ? null : Json.write(body), TIMEOUT);
    long sentUs = clock.nowUs();
    Heard<T> heard =
        transport
            .send(URI.create(server.api()), request)
            .handle(
                (response, failure) ->
                    failure == null
                        ? Heard.from(response, shape)
                        : Heard.<T>nothing(failure, request, clock.nowUs() - sentUs))
            .join();
    T reply = heard.reply();
    return ended(sentUs, heard.answer(), reply == null ? heard.reason() : keep.apply(reply));
  }

  Probe logIn(Terminal terminal, String password) {
    return asADevice(
        () -> {
          AuthenticationReply reply = terminal.authenticate(server, password);
          return new Said(
              switch (reply.status()) {
                case PASS -> Answer.YES;
                case FAIL -> Answer.NO;
                case ERROR -> Answer.UNAVAILABLE;
                default -> Answer.MALFORMED;
              },
              reply.message());
        });
  }

  Probe run(Terminal terminal, String command) {
    return asADevice(
        () -> {
          AuthorizationReply reply = terminal.authorize(server, command);
          return new Said(
              switch (reply.status()) {
                case PASS_ADD -> Answer.YES;
                case FAIL -> Answer.NO;
                case ERROR -> Answer.UNAVAILABLE;
                default -> Answer.MALFORMED;
              },
              reply.message());
        });
  }

  private Probe asADevice(DeviceRequest request) {
    long sentUs = clock.nowUs();
    try {
      Said said = request.send();
      return ended(sentUs, said.answer(), codeOf(said.message()));
    } catch (ConnectException e) {
      return ended(sentUs, Answer.UNREACHED, "");
    } catch (SocketTimeoutException e) {
      return ended(sentUs, Answer.TIMEOUT, "");
    } catch (IOException e) {
      return ended(sentUs, Answer.BROKEN, "");
    } catch (MalformedPacketException e) {
      return ended(sentUs, Answer.MALFORMED, "");
    }
  }

  private Probe ended(long sentUs, Answer answer, String reason) {
    int tookUs = Math.toIntExact(clock.nowUs() - sentUs);
    return new Probe(lab.servers().indexOf(server), sentUs, tookUs, answer, reason);
  }

  private static String codeOf(String message) {
    return Arrays.stream(Refusal.values())
        .filter(it -> message.contains(it.message()))
        .map(Refusal::code)
        .findFirst()
        .orElse(message);
  }
}
