package latchkey.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class RoomForecastTest {
  private final RoomForecast forecast = new RoomForecast();

  @Test
  void aSteadyFallIsCarriedOnOnceItHasLastedAMinute() {
    read(0, 55, second -> 10_000 - second);
    assertThat(forecast.secondsLeft()).isInfinite();

    read(60, 600, second -> 10_000 - second);
    assertThat(forecast.secondsLeft()).isEqualTo(9400);
  }

  @Test
  void aFallThatEndedAnHourAgoIsForgotten() {
    read(0, 600, second -> 10_000 - second);
    read(605, 4205, _ -> 9400);

    assertThat(forecast.secondsLeft()).isInfinite();
  }

  @Test
  void aFullDiskHasNoTimeLeft() {
    read(0, 0, _ -> 0);

    assertThat(forecast.secondsLeft()).isZero();
  }

  private void read(long fromSecond, long toSecond, LongUnaryOperator roomAt) {
    for (long second = fromSecond; second <= toSecond; second += 5) {
      forecast.add(1000 * second, roomAt.applyAsLong(second));
    }
  }
}
