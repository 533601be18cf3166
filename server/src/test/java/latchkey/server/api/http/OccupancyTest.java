package latchkey.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OccupancyTest {
  @Test
  void oneSenderHoldsEveryPlaceOnlyUntilAnotherWantsOne() {
    var places = new Occupancy<String>(() -> 4);
    for (int i = 1; i <= 4; i++) {
      assertThat(places.add("crowd", "crowd-" + i)).isNull();
    }

    assertThat(places.add("crowd", "crowd-5")).isEqualTo("crowd-5");
    assertThat(places.add("other", "other-1")).isEqualTo("crowd-1");
    assertThat(places.add("other", "other-2")).isEqualTo("crowd-2");
    assertThat(places.add("other", "other-3")).isEqualTo("other-3");
    assertThat(places.all()).containsExactlyInAnyOrder("crowd-3", "crowd-4", "other-1", "other-2");

    places.remove("crowd", "crowd-1");
    places.remove("crowd", "crowd-3");
    assertThat(places.size()).isEqualTo(3);
  }
}
