package latchkey.lab;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import latchkey.config.LabFile.Device;
import org.junit.jupiter.api.Test;

class FleetTest {
  @Test
  void theDefaultFleetHasEveryPlatformInEveryRegionAndHalfOfEachRole() {
    var fleet = new Fleet(FleetSize.DEFAULT, Lab.REGIONS);

    assertThat(fleet.devices.stream().map(d -> d.region() + d.platform()).distinct()).hasSize(18);
    assertThat(fleet.devices.stream().map(Device::secret).distinct()).hasSize(18);
    assertThat(fleet.engineers).hasSize(20).filteredOn("role", "operator").hasSize(10);
    assertThat(fleet.jobs).hasSize(20).filteredOn("role", "read-only").hasSize(10);
  }

  @Test
  void aTenfoldFleetHasExactlyItsDevicesEachOnItsOwnLoopbackAddress() {
    var fleet = new Fleet(new FleetSize(450_000, 0, 0, List.of(0.5, 0.3, 0.2)), Lab.REGIONS);

    assertThat(fleet.devices.stream().map(Device::name).distinct().count()).isEqualTo(450_000);
    assertThat(
            fleet.devices.stream()
                .map(Device::address)
                .filter(a -> a.startsWith("127."))
                .distinct()
                .count())
        .isEqualTo(450_000);
    var perRegion = fleet.devices.stream().collect(groupingBy(Device::region, counting()));
    assertThat(perRegion.get("west")).isBetween(224_990L, 225_010L);
    assertThat(perRegion.get("east")).isBetween(89_990L, 90_010L);
  }

  @Test
  void tooFewToGoRoundAreSpreadEvenly() {
    assertThat(Fleet.divide(4, List.of(9.0, 1.0, 0.0), 6)).containsExactly(2, 1, 1);
  }
}
