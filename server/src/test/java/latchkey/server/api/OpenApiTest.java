package latchkey.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Locale;
import latchkey.api.AuditReply;
import latchkey.api.BackupReply;
import latchkey.api.ChangeReply;
import latchkey.api.ChangesRequest;
import latchkey.api.CloseRequest;
import latchkey.api.ClusterReply;
import latchkey.api.DecisionRequest;
import latchkey.api.DrainReply;
import latchkey.api.DrainRequest;
import latchkey.api.EmergencyCalls;
import latchkey.api.EnrolmentRequest;
import latchkey.api.ExplainReply;
import latchkey.api.ExplainRequest;
import latchkey.api.InvitationReply;
import latchkey.api.InvitationRequest;
import latchkey.api.ListReply;
import latchkey.api.LocalLocksReply;
import latchkey.api.LocksReply;
import latchkey.api.LoginsReply;
import latchkey.api.MarksRequest;
import latchkey.api.Problem;
import latchkey.api.RequestsReply;
import latchkey.api.ResealRequest;
import latchkey.api.RevertRequest;
import latchkey.api.RoleRequest;
import latchkey.api.SignInReply;
import latchkey.api.SignInRequest;
import latchkey.api.StatusReply;
import latchkey.api.SyncRequest;
import latchkey.api.TokenReply;
import latchkey.api.TokenRequest;
import latchkey.api.UpgradeRequest;
import latchkey.api.WhoamiReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenApiTest {
  @Test
  void everyPathSaysWhoMayCallIt() {
    assertThat(CallTable.paths())
        .filteredOn(path -> !path.startsWith("/console/"))
        .as("the paths in CallTable")
        .containsExactlyInAnyOrderElementsOf(OpenApi.paths());
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        SignInRequest.class,
        SignInReply.class,
        EmergencyCalls.ExtensionRequest.class,
        EmergencyCalls.ExtensionReply.class,
        EmergencyCalls.ChallengeRequest.class,
        EmergencyCalls.ChallengeReply.class,
        EmergencyCalls.SignatureRequest.class,
        InvitationRequest.class,
        InvitationReply.class,
        EnrolmentRequest.class,
        TokenRequest.class,
        TokenReply.class,
        MarksRequest.class,
        ChangesRequest.class,
        ResealRequest.class,
        RevertRequest.class,
        SyncRequest.class,
        UpgradeRequest.class,
        DrainRequest.class,
        DrainReply.class,
        BackupReply.class,
        ChangeReply.class,
        LocksReply.class,
        LocalLocksReply.class,
        LoginsReply.class,
        CloseRequest.class,
        ExplainRequest.class,
        ExplainReply.class,
        AuditReply.class,
        ListReply.class,
        WhoamiReply.class,
        RoleRequest.class,
        DecisionRequest.class,
        RequestsReply.class,
        StatusReply.class,
        ClusterReply.class,
        Problem.class
      })
  void aSchemaHasExactlyTheFieldsOfItsRecord(Class<?> shape) {
    var fields = new ArrayList<String>();
    for (RecordComponent field : shape.getRecordComponents()) {
      fields.add(field.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT));
      Class<?> type =
          field.getGenericType() instanceof ParameterizedType list
              ? (Class<?>) list.getActualTypeArguments()[0]
              : field.getType();
      if (type.isRecord()) {
        aSchemaHasExactlyTheFieldsOfItsRecord(type);
      }
    }
    assertThat(OpenApi.schema(shape.getSimpleName()).get("properties").propertyNames())
        .containsExactlyElementsOf(fields);
  }
}
