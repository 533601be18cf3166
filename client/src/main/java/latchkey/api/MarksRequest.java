package latchkey.api;

import java.util.List;

/** {@code POST /v1/marks}: a batch, all or nothing. */
public record MarksRequest(String requestId, List<MarkSpec> marks) {}
