openapi: 3.0.3
info:
  title: Shardlog
  version: "1"
  description: >
    Ingest nodes answer the calls that write, query nodes those that read, and `shardlog up` both.
    A 4xx changed nothing. After a 5xx or a broken connection, send the same request again.
    api.md has the promises behind these shapes. Each summary ends with the scope that the token needs.
servers: [{url: "http://127.0.0.1:7400"}]
security: [{token: []}]

paths:
  /v1/datasets/{dataset}/events:
    post:
      operationId: send
      summary: Save a batch, whole or not at all (ingest)
      parameters: [{$ref: "#/components/parameters/dataset"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/encoding"}]
      requestBody:
        required: true
        content:
          application/x-ndjson: {}
          application/vnd.apache.arrow.stream: {}
          application/json: {schema: {oneOf: [{type: object}, {type: array, items: {type: object}}]}}
      responses:
        "200": {description: Fsynced on a majority, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/deletes:
    post:
      operationId: deleteEvents
      summary: Delete the events that match a condition (manage)
      parameters: [{$ref: "#/components/parameters/dataset"}, {$ref: "#/components/parameters/key"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [where], properties: {where: {type: string}}}}}
      responses:
        "200":
          description: Every shard has it
          content: {application/json: {schema: {type: object, required: [positions], properties: {positions: {$ref: "#/components/schemas/Positions"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/query:
    post:
      operationId: query
      summary: Run SQL (query)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses:
        "200": {description: Exact for its positions, content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets:
    get:
      operationId: listDatasets
      summary: List datasets (query)
      responses:
        "200":
          description: Their names
          content: {application/json: {schema: {type: object, required: [datasets], properties: {datasets: {$ref: "#/components/schemas/Strings"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}:
    parameters: [{$ref: "#/components/parameters/dataset"}]
    get:
      operationId: describeDataset
      summary: Describe a dataset (query)
      responses:
        "200": {description: The dataset, content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: configureDataset
      summary: Create a dataset, or change the settings that are given (manage)
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
      responses:
        "200": {description: The settings in force, content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropDataset
      summary: Delete a dataset (manage)
      responses: &done
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs:
    post:
      operationId: exportLogs
      summary: OTLP logs (ingest)
      parameters: &otlpParameters
        - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/Name"}}
        - {$ref: "#/components/parameters/encoding"}
      requestBody: &otlpRequest {required: true, content: {application/x-protobuf: {}, application/json: {}}}
      responses: &otlpResponses
        "200": {description: "OTLP's export response; see otlp.md", content: {application/x-protobuf: {}, application/json: {}}}
        default: {description: "As OTLP has it", content: {application/x-protobuf: {}, application/json: {}}}
  /v1/traces:
    post: {operationId: exportTraces, summary: OTLP traces (ingest), parameters: *otlpParameters, requestBody: *otlpRequest, responses: *otlpResponses}

  /v1/tenants:
    get:
      operationId: listTenants
      summary: List tenants (admin)
      responses:
        "200":
          description: The tenants
          content: {application/json: {schema: {type: object, required: [tenants], properties: {tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    put:
      operationId: putTenant
      summary: Create a tenant, or change the limits that are given (admin)
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
      responses:
        "200": {description: The tenant, content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete: {operationId: dropTenant, summary: Delete a tenant and all that it has (admin), responses: *done}
  /v1/tenants/{tenant}/tokens:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: listTokens
      summary: List tokens without their secrets (admin)
      responses:
        "200":
          description: The tokens
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token (admin)
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [scopes], properties: {scopes: {$ref: "#/components/schemas/Scopes"}}}}}
      responses:
        "200": {description: The only time that it is shown, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/tokens/{id}:
    parameters: [{$ref: "#/components/parameters/tenant"}, {name: id, in: path, required: true, schema: {type: string}}]
    delete: {operationId: revokeToken, summary: Revoke a token (admin), responses: *done}

  /v1/cluster:
    get:
      operationId: clusterStatus
      summary: Ask every node how it is doing (admin)
      responses:
        "200": {description: The nodes, content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{node}:
    parameters: [{$ref: "#/components/parameters/node"}]
    put:
      operationId: addNode
      summary: Admit a node, or end its draining (admin)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
      responses:
        "200": {description: The node, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeNode
      summary: Forget a node that is drained or dead (admin)
      parameters: [{name: force, in: query, description: Even a live storage node that is not drained, schema: {type: boolean}}]
      responses: *done
  /v1/cluster/nodes/{node}/drain:
    parameters: [{$ref: "#/components/parameters/node"}]
    post: {operationId: drainNode, summary: Have a node hand over its work and data (admin), responses: *done}
  /v1/cluster/nodes/{node}/vouch:
    parameters: [{$ref: "#/components/parameters/node"}]
    post: {operationId: vouchForNode, summary: Give your word that a log node's disk is not an old copy (admin), responses: *done}
  /v1/node/vouch:
    post: {operationId: vouchAtNode, summary: The same on the log node's own port (admin), responses: *done}
  /v1/node:
    get:
      operationId: nodeStatus
      summary: Any node's own status (admin)
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: health
      summary: Whether any node's process lives
      security: []
      responses: &healthy
        "200": {description: It does, content: {application/json: {schema: {type: object, properties: {status: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get: {operationId: readiness, summary: Whether any node can do its job, security: [], responses: *healthy}
  /metrics:
    get: {operationId: metrics, summary: Any node's metrics, security: [], responses: {"200": {description: For Prometheus, content: {text/plain: {}}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    dataset: {name: dataset, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    tenant: {name: tenant, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    node: {name: node, in: path, required: true, schema: {type: string}}
    key: {name: Idempotency-Key, in: header, description: Makes a resend safe. An empty one is refused., schema: {type: string, minLength: 1, maxLength: 128}}
    encoding: {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, identity]}}
  responses:
    Error:
      description: A refusal
      headers: {Retry-After: {description: With 429 and 503, schema: {type: integer}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Name: {type: string, pattern: "^[a-z_][a-z0-9_]{0,62}$"}
    Strings: {type: array, items: {type: string}}
    Shards: {type: array, items: {type: integer}}
    Count: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Positions: {type: object, description: By shard, additionalProperties: {$ref: "#/components/schemas/Count"}}
    Scopes: {type: array, items: {type: string, enum: [ingest, query, manage]}}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [bad_request, bad_event, bad_query, unauthorized, forbidden, not_found, request_timeout, conflict, too_large, unsupported_media_type,
                key_reused, key_expired, query_too_large, numeric_overflow, over_limit, unavailable, shards_unavailable, timeout, internal]
            message: {type: string}
            missing_shards: {$ref: "#/components/schemas/Shards"}
    Receipt:
      type: object
      required: [events, shard, position, duplicate]
      properties: {events: {type: integer}, shard: {type: integer}, position: {$ref: "#/components/schemas/Count"}, duplicate: {type: boolean}}
    Query:
      type: object
      additionalProperties: false
      required: [sql]
      properties: {sql: {type: string}, allow_partial: {type: boolean}, timeout: {type: string, example: 30s}, result_cache: {type: boolean, default: true}}
    Answer:
      type: object
      required: [columns, rows, positions, expired, now, partial, missing_shards, warnings, stats]
      properties:
        columns:
          type: array
          items: {type: object, required: [name, type], properties: {name: {type: string}, type: {type: string, enum: [time, string, number, boolean, mixed]}}}
        rows: {type: array, items: {type: array, items: {nullable: true}}}
        positions: {$ref: "#/components/schemas/Positions"}
        expired:
          type: object
          description: The latest retention delete, by shard
          additionalProperties: {type: object, properties: {position: {$ref: "#/components/schemas/Count"}, before: {$ref: "#/components/schemas/Time"}}}
        now: {$ref: "#/components/schemas/Time"}
        partial: {type: boolean}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        warnings: {$ref: "#/components/schemas/Strings"}
        stats: {type: object, required: [rows_scanned, blocks_scanned, blocks_cached, elapsed_ms], additionalProperties: {type: number}}
    Settings:
      type: object
      additionalProperties: false
      properties:
        partitions: {type: integer, minimum: 1, maximum: 8192, description: A power of two}
        retention: {type: string, description: A duration such as 336h or "forever"}
        autoscale: {type: boolean}
    Dataset:
      type: object
      description: Only GET gives more than the settings.
      required: [name, partitions, retention, autoscale]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        partitions: {type: integer}
        retention: {type: string}
        autoscale: {type: boolean}
        shards: {$ref: "#/components/schemas/Shards"}
        fields: {type: array, items: {type: object, properties: {name: {type: string}, types: {$ref: "#/components/schemas/Strings"}}}}
        blocks: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
    Limits:
      type: object
      description: Each is for one node, and 0 lifts it.
      additionalProperties: false
      properties:
        events_per_second: {$ref: "#/components/schemas/Count"}
        concurrent_queries: {$ref: "#/components/schemas/Count"}
        query_memory_bytes: {$ref: "#/components/schemas/Count"}
    Tenant:
      type: object
      required: [name, limits]
      properties: {name: {$ref: "#/components/schemas/Name"}, limits: {$ref: "#/components/schemas/Limits"}}
    Token:
      type: object
      required: [id, scopes]
      properties: {id: {type: string}, token: {type: string}, scopes: {$ref: "#/components/schemas/Scopes"}, created: {$ref: "#/components/schemas/Time"}}
    Member:
      type: object
      required: [role, host, http]
      properties: &member
        name: {type: string}
        role: {type: string, enum: [log, blob, ingest, query, compactor, retention]}
        host: {type: string}
        http: {type: string}
        rpc: {type: string}
        postgres: {type: string}
    NodeStatus:
      type: object
      required: [ready]
      properties: &status
        ready: {type: boolean}
        problem: {type: string}
        detail: {type: object, description: A storage node's account of itself}
        vitals: {type: object, additionalProperties: {type: number}}
    Cluster:
      type: object
      required: [shards, replicas, nodes]
      properties:
        shards: {type: integer}
        replicas: {type: integer}
        control_problem: {type: string}
        nodes: {type: array, items: {type: object, properties: {<<: [*member, *status], status: {type: string, enum: [active, draining]}}}}
