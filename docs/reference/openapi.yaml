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
      parameters:
        - {$ref: "#/components/parameters/dataset"}
        - {$ref: "#/components/parameters/key"}
        - {$ref: "#/components/parameters/epoch"}
        - {$ref: "#/components/parameters/encoding"}
        - {name: Shardlog-Source, in: header, description: The source that the batch is from, schema: {type: string, minLength: 1, maxLength: 512}}
        - {name: Shardlog-Offsets, in: header, description: "FROM-TO, where TO is the first offset after the batch", schema: {type: string, pattern: "^[0-9]+-[0-9]+$"}}
        - {name: Shardlog-Source-Metadata, in: header, description: Kept with the offset, schema: {type: string, maxLength: 256}}
        - {name: Shardlog-Source-Follows, in: header, description: "The source must exist with this metadata, or with any for *", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/x-ndjson: {}
          application/vnd.apache.arrow.stream: {}
          application/json: {schema: {oneOf: [{type: object}, {type: array, items: {type: object}}]}}
      responses:
        "200": {description: Fsynced on a majority, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replace
      summary: Replace all of a dataset's events with one batch (manage)
      parameters:
        - {$ref: "#/components/parameters/dataset"}
        - {$ref: "#/components/parameters/key"}
        - {$ref: "#/components/parameters/epoch"}
        - {$ref: "#/components/parameters/encoding"}
        - {name: Shardlog-Origin, in: header, description: What `shardlog send` says of its files. It is listed with the file samples until the next replacement, schema: {type: string, maxLength: 6000}}
      requestBody:
        required: true
        content:
          application/x-ndjson: {}
          application/vnd.apache.arrow.stream: {}
          application/json: {schema: {oneOf: [{type: object}, {type: array, items: {type: object}}]}}
      responses:
        "200": {description: No shard has the old events, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/sources/{source}:
    parameters: [{$ref: "#/components/parameters/dataset"}, {name: source, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getSource
      summary: Read which offsets of a source are saved (ingest or query)
      responses:
        "200":
          description: Those from first up to but not including next
          content:
            application/json:
              schema:
                type: object
                required: [first, next]
                properties: {first: {$ref: "#/components/schemas/Count"}, next: {$ref: "#/components/schemas/Count"}, metadata: {type: string}, started: {type: string, format: date-time, description: "When its first batch arrived. Only with ?started=true"}, gap: {type: object, description: The lowest that an accepted loss has left below first, required: [from, to], properties: {from: {$ref: "#/components/schemas/Count"}, to: {$ref: "#/components/schemas/Count"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: forgetSource
      summary: Forget a source's offsets, and keep its events (manage)
      parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/epoch"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/file-samples:
    get:
      operationId: listFileSamples
      summary: List what `shardlog send` keeps of each file, by which it knows an edited copy (ingest or query)
      parameters: [{$ref: "#/components/parameters/dataset"}]
      responses:
        "200":
          description: In no order
          content: {application/json: {schema: {type: object, required: [samples], properties: {samples: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/tail:
    post:
      operationId: tail
      summary: Read the events that were saved after a cursor (query)
      parameters: [{$ref: "#/components/parameters/dataset"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                cursor: {type: string, description: "That of the last reply. Without one, the tail starts at the present"}
                where: {type: string}
                limit: {type: integer, minimum: 1, maximum: 50000, default: 10000}
                unknown_fields: {type: string, enum: ["null", error]}
      responses:
        "200":
          description: The next events, if there are any
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, more, missed, warnings]
                properties:
                  events: {type: array, items: {type: object}}
                  cursor: {type: string}
                  more: {type: boolean, description: Events are waiting beyond the cursor}
                  missed: {$ref: "#/components/schemas/Count"}
                  warnings: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/datasets/{dataset}/deletes:
    get:
      operationId: listDeletes
      summary: List the deletes that are not yet erased from the disks, oldest first (manage)
      parameters: [{$ref: "#/components/parameters/dataset"}]
      responses:
        "200":
          description: The deletes
          content:
            application/json:
              schema:
                type: object
                required: [deletes]
                properties:
                  deletes:
                    type: array
                    items: {type: object, required: [where, created], properties: {where: {type: string}, created: {$ref: "#/components/schemas/Time"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: deleteEvents
      summary: Delete the events that match a condition (manage)
      parameters: [{$ref: "#/components/parameters/dataset"}, {$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/epoch"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [where]
              properties:
                where: {type: string}
                force: {type: boolean, description: "Accept a field, or a type of a field, that is not known, and matches that PostgreSQL may not have"}
                positions: {$ref: "#/components/schemas/Positions", description: "Those of the first reply to a delete that a restore or an accepted loss undid. The repeat takes only what that took, though a dry run counts later events too"}
                dry_run: {type: boolean, description: Only count the events that match}
                timeout: {type: string, description: Of the whole call with its checks, default: 30s}
      responses:
        "200":
          description: Every shard has it, or else a dry run's count
          content: {application/json: {schema: {type: object, required: [positions], properties: {matched: {$ref: "#/components/schemas/Count"}, warnings: {type: array, items: {type: string}}, positions: {$ref: "#/components/schemas/Positions"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    get:
      operationId: listQueries
      summary: List the tenant's running and recent slow queries, on all query nodes (query)
      responses:
        "200": &listedQueries
          description: The running ones first, and the latest first
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries:
                    type: array
                    items:
                      type: object
                      required: [id, sql, running]
                      properties:
                        id: {type: string}
                        sql: {type: string}
                        running: {type: boolean}
                        node: {type: string}
                        started: {$ref: "#/components/schemas/Time"}
                        elapsed_ms: {type: number}
                        error: {type: string}
                  silent_nodes: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{id}:
    delete:
      operationId: cancelQuery
      summary: Cancel a query, which then gets 409 cancelled (query)
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: It has ended or soon will, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/queries:
    get:
      operationId: listQueriesOfTenant
      summary: List a tenant's running and recent slow queries (admin)
      parameters: [{$ref: "#/components/parameters/tenant"}]
      responses:
        "200": *listedQueries
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/queries/{id}:
    delete:
      operationId: cancelQueryOfTenant
      summary: Cancel a tenant's query. Query nodes take this call (admin)
      parameters: [{$ref: "#/components/parameters/tenant"}, {name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: It has ended or soon will, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/usage:
    get:
      operationId: getUsage
      summary: What a tenant keeps and has computed (admin)
      parameters: [{$ref: "#/components/parameters/tenant"}]
      responses:
        "200":
          description: The usage
          content:
            application/json:
              schema:
                type: object
                required: [events, bytes, query_cpu_seconds]
                properties:
                  events: {$ref: "#/components/schemas/Count"}
                  bytes: {$ref: "#/components/schemas/Count"}
                  datasets: {$ref: "#/components/schemas/Count"}
                  field_bytes: {$ref: "#/components/schemas/Count"}
                  query_cpu_seconds: {type: number}
                  silent_nodes: {$ref: "#/components/schemas/Strings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/query:
    post:
      operationId: query
      summary: Run SQL (query)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses:
        "200":
          description: Exact for its positions. With instalments it may be lines, of which each is an Instalment, but the last an Answer or an Error
          content:
            application/json: {schema: {$ref: "#/components/schemas/Answer"}}
            application/x-ndjson: {schema: {oneOf: [{$ref: "#/components/schemas/Instalment"}, {$ref: "#/components/schemas/Answer"}, {$ref: "#/components/schemas/Error"}]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    post:
      operationId: export
      summary: Stream a dataset's events as Parquet (query)
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [dataset], properties: {dataset: {$ref: "#/components/schemas/DatasetName"}, where: {type: string}}}}}
      responses:
        "200": {description: The file. A failure breaks the reply off; see backup.md, content: {application/vnd.apache.parquet: {}}}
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
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Create a dataset, or change the settings that are given (manage)
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
      responses:
        "200": {description: The settings in force, content: {application/json: {schema: {$ref: "#/components/schemas/Dataset"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropDataset
      parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/epoch"}]
      summary: Delete a dataset (manage)
      responses: &done
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/logs:
    post:
      operationId: exportLogs
      summary: OTLP logs (ingest)
      parameters: &otlpParameters
        - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, snappy, deflate, identity]}}
      requestBody: &otlpRequest {required: true, content: {application/x-protobuf: {}, application/json: {}}}
      responses: &otlpResponses
        "200": {description: "OTLP's export response; see otlp.md", content: {application/x-protobuf: {}, application/json: {}}}
        default: {description: "As OTLP has it", content: {application/x-protobuf: {}, application/json: {}}}
  /v1/traces:
    post: {operationId: exportTraces, summary: OTLP traces (ingest), parameters: *otlpParameters, requestBody: *otlpRequest, responses: *otlpResponses}
  /v1/metrics:
    post: {operationId: exportMetrics, summary: OTLP metrics (ingest), parameters: *otlpParameters, requestBody: *otlpRequest, responses: *otlpResponses}
  /api/v1/write:
    post:
      operationId: remoteWrite
      summary: Prometheus's remote write, versions 1 and 2 (ingest)
      parameters: *otlpParameters
      requestBody: {required: true, content: {application/x-protobuf: {}}}
      responses: {"204": {description: Saved; see metrics.md}, default: {description: As Prometheus has it, content: {text/plain: {}}}}
  /api/v1/query:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
      - {name: query, in: query, schema: {type: string}}
      - {name: time, in: query, schema: {type: string}}
      - {name: timeout, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: string}}
      - {name: lookback_delta, in: query, schema: {type: string}}
      - {name: enable_feature, in: query, schema: {type: string}}
    get:
      operationId: promQuery
      summary: PromQL at one time (query)
      responses: &promResponses
        "200": {description: "As Prometheus has it, with positions; see metrics.md", content: {application/json: {}}}
        default: {description: "As Prometheus has it, with code and missing_shards", content: {application/json: {}}}
    post:
      operationId: promQueryByPost
      summary: The same (query)
      requestBody: &promForm {content: {application/x-www-form-urlencoded: {}}}
      responses: *promResponses
  /api/v1/query_range:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
      - {name: query, in: query, schema: {type: string}}
      - {name: start, in: query, schema: {type: string}}
      - {name: end, in: query, schema: {type: string}}
      - {name: step, in: query, schema: {type: string}}
      - {name: timeout, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: string}}
      - {name: lookback_delta, in: query, schema: {type: string}}
      - {name: enable_feature, in: query, schema: {type: string}}
    get: {operationId: promQueryRange, summary: PromQL over a range of times (query), responses: *promResponses}
    post: {operationId: promQueryRangeByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /api/v1/series:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
      - {name: "match[]", in: query, schema: {type: array, items: {type: string}}}
      - {name: start, in: query, schema: {type: string}}
      - {name: end, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: string}}
      - {name: timeout, in: query, schema: {type: string}}
    get: {operationId: promSeries, summary: The series that match (query), responses: *promResponses}
    post: {operationId: promSeriesByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /api/v1/labels:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
      - {name: "match[]", in: query, schema: {type: array, items: {type: string}}}
      - {name: start, in: query, schema: {type: string}}
      - {name: end, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: string}}
      - {name: timeout, in: query, schema: {type: string}}
    get: {operationId: promLabels, summary: The names of labels (query), responses: *promResponses}
    post: {operationId: promLabelsByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /api/v1/label/{name}/values:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: "match[]", in: query, schema: {type: array, items: {type: string}}}
      - {name: start, in: query, schema: {type: string}}
      - {name: end, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: string}}
      - {name: timeout, in: query, schema: {type: string}}
    get: {operationId: promLabelValues, summary: A label's values (query), responses: *promResponses}
    post: {operationId: promLabelValuesByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /api/v1/status/buildinfo:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
    get: {operationId: promBuild, summary: The version of Prometheus's engine (query), responses: *promResponses}
    post: {operationId: promBuildByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /api/v1/metadata:
    parameters:
      - {name: Shardlog-Dataset, in: header, schema: {$ref: "#/components/schemas/DatasetName"}}
    get: {operationId: promMetadata, summary: An empty list of metrics' types and help (query), responses: *promResponses}
    post: {operationId: promMetadataByPost, summary: The same (query), requestBody: *promForm, responses: *promResponses}
  /loki/api/v1/push:
    post:
      operationId: lokiPush
      summary: Loki's push API (ingest)
      parameters: *otlpParameters
      requestBody: *otlpRequest
      responses: {"204": {description: Saved; see shippers.md}, default: {description: As Loki has it, content: {text/plain: {}}}}
  /_bulk:
    post:
      operationId: bulk
      summary: Elasticsearch's bulk API (ingest)
      requestBody: &bulkRequest {required: true, content: {application/x-ndjson: {}, application/json: {}}}
      responses: &bulkResponses
        "200": {description: An item for each action; see shippers.md, content: {application/json: {}}}
        default: {description: As Elasticsearch has it, content: {application/json: {}}}
    put: {operationId: putBulk, summary: The same (ingest), requestBody: *bulkRequest, responses: *bulkResponses}
  /{dataset}/_bulk:
    parameters: [{$ref: "#/components/parameters/dataset"}]
    post: {operationId: bulkTo, summary: The same with a default index (ingest), requestBody: *bulkRequest, responses: *bulkResponses}
    put: {operationId: putBulkTo, summary: The same with a default index (ingest), requestBody: *bulkRequest, responses: *bulkResponses}
  /{dataset}/_doc/_bulk:
    parameters: [{$ref: "#/components/parameters/dataset"}]
    post: {operationId: bulkToType, summary: The same for clients of Elasticsearch 6 (ingest), requestBody: *bulkRequest, responses: *bulkResponses}

  /v1/alerts:
    get:
      operationId: listRules
      summary: List the alert rules, with their states (query)
      responses:
        "200":
          description: The rules, by name
          content: {application/json: {schema: {type: object, required: [rules], properties: {rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/{rule}:
    parameters: [{$ref: "#/components/parameters/rule"}]
    get:
      operationId: getRule
      summary: An alert rule, its state and its alerts (query)
      responses: &rule
        "200": {description: The rule, content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRule
      parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/ifRevision"}, {name: dry_run, in: query, description: Check it and save nothing, schema: {type: boolean}}]
      summary: Run a rule's query once, and create or replace the rule (edit)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Rule"}}}}
      responses: *rule
    delete: {operationId: deleteRule, parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/ifRevision"}], summary: Delete a rule and resolve its alerts (edit), responses: *done}
  /v1/alerts/{rule}/history:
    parameters: [{$ref: "#/components/parameters/rule"}]
    get:
      operationId: ruleHistory
      summary: A rule's latest changes, oldest first, as webhooks get them (query)
      responses:
        "200":
          description: The changes
          content: {application/json: {schema: {type: object, required: [changes], properties: {changes: {type: array, items: {$ref: "#/components/schemas/Change"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences:
    get:
      operationId: listSilences
      summary: List the silences that have not ended (query)
      responses:
        "200":
          description: The silences, by name
          content: {application/json: {schema: {type: object, required: [silences], properties: {silences: {type: array, items: {$ref: "#/components/schemas/Silence"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences/{name}:
    parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}]
    get:
      operationId: getSilence
      summary: A silence that has not ended (query)
      responses: &silence
        "200": {description: The silence, content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSilence
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Create or replace a silence (edit)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
      responses: *silence
    delete: {operationId: deleteSilence, parameters: [{$ref: "#/components/parameters/key"}], summary: End a silence (edit), responses: *done}
  /v1/dashboards:
    get:
      operationId: listDashboards
      summary: List dashboards (query)
      responses:
        "200":
          description: The dashboards, by name
          content:
            application/json:
              schema:
                type: object
                required: [dashboards]
                properties:
                  dashboards: {type: array, items: {type: object, properties: {name: {type: string}, bytes: {type: integer}, updated: {$ref: "#/components/schemas/Time"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/dashboards/{name}:
    parameters: [{name: name, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}]
    get:
      operationId: getDashboard
      summary: A dashboard (query)
      responses:
        "200": {description: The object that was put, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putDashboard
      parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/ifRevision"}]
      summary: Keep a JSON object as a dashboard, unless a panel or a variable has an unknown key (edit)
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses: *done
    delete: {operationId: deleteDashboard, parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/ifRevision"}], summary: Delete a dashboard (edit), responses: *done}

  /v1/audit:
    get:
      operationId: listAudit
      summary: List the latest deletes, and changes to datasets, rules, tenants, limits, tokens and nodes, oldest first (admin, or a tenant's admin)
      parameters: [{name: subject, in: query, description: Only this tenant's or this node's, schema: {type: string}}]
      responses:
        "200":
          description: The audit log
          content:
            application/json:
              schema:
                type: object
                required: [entries, dropped]
                properties:
                  dropped: {type: integer, description: "Earlier entries that are no longer kept, or that the reply had no room for"}
                  missing_shards: {type: array, items: {type: integer}, description: The entries of their datasets are missing}
                  entries:
                    type: array
                    items:
                      type: object
                      required: [position, time, action, subject, detail]
                      properties:
                        position: {type: integer}
                        time: {type: string, format: date-time}
                        action: {type: string, enum: [put_tenant, drop_tenant, create_token, revoke_token, set_node, set_zones, finalize_upgrade, confirm_time, put_dataset, delete_events, replace_events, drop_dataset,
                          sign_in, put_group, drop_group, put_rule, delete_rule, put_silence, delete_silence, put_dashboard, delete_dashboard]}
                        shard: {type: integer, description: "The log that position is in, unless that is the control log"}
                        subject: {type: string, description: The tenant or the node}
                        detail: {type: string}
        default: {$ref: "#/components/responses/Error"}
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
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Create a tenant, or change the limits that are given (admin)
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}}
      responses:
        "200": {description: The tenant, content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete: {operationId: dropTenant, parameters: [{$ref: "#/components/parameters/key"}, {$ref: "#/components/parameters/epoch"}], summary: Delete a tenant and all that it has (admin), responses: &revoked {"200": {description: Recorded, content: {application/json: {schema: {type: object, properties: {unconfirmed: {type: array, items: {type: string}, description: The nodes that may still honour the tokens}, made: {type: array, items: {type: string}, description: The tokens that a revoked one made and that still work}, ended: {type: array, items: {type: string}, description: Those that ended with it}}}}}}, default: {$ref: "#/components/responses/Error"}}}
  /v1/tenants/{tenant}/tokens:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: listTokens
      summary: List tokens without their secrets (admin, or a tenant's admin)
      responses:
        "200":
          description: The tokens
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token (admin, or a tenant's admin)
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, required: [scopes], properties: {name: {type: string}, expires_in: {type: string}, datasets: {$ref: "#/components/schemas/Datasets"}, scopes: {$ref: "#/components/schemas/Scopes"}}}}}
      responses:
        "200": {description: The only time that it is shown, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/tokens/{id}:
    parameters: [{$ref: "#/components/parameters/tenant"}, {name: id, in: path, required: true, schema: {type: string}}]
    delete: {operationId: revokeToken, parameters: [{$ref: "#/components/parameters/key"}, {name: with_made, in: query, description: Also end the tokens that it made, schema: {type: boolean}}], summary: "Revoke a token (admin, or a tenant's admin)", responses: *revoked}
  /v1/tenants/{tenant}/groups:
    parameters: [{$ref: "#/components/parameters/tenant"}]
    get:
      operationId: listGroups
      summary: List the identity provider's groups that have rights (admin, or a tenant's admin)
      responses:
        "200":
          description: The groups, by name
          content: {application/json: {schema: {type: object, required: [groups], properties: {groups: {type: array, items: {$ref: "#/components/schemas/Group"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tenants/{tenant}/groups/{group}:
    parameters: [{$ref: "#/components/parameters/tenant"}, {name: group, in: path, required: true, schema: {type: string, maxLength: 128}}]
    put:
      operationId: putGroup
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Set a group's rights, and if they change end its sessions (admin, or a tenant's admin)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}}
      responses: *revoked
    delete: {operationId: deleteGroup, parameters: [{$ref: "#/components/parameters/key"}], summary: "End a group's rights and sessions (admin, or a tenant's admin)", responses: *revoked}
  /v1/me:
    get:
      operationId: me
      summary: Describe the caller's token (any scope)
      responses:
        "200": {description: The token, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete: {operationId: signOut, summary: End the caller's session (any scope), responses: *revoked}
  /v1/sign-in:
    get:
      operationId: describeSignIn
      summary: Where a browser signs in, if the cluster has an identity provider
      security: []
      responses:
        "200": {description: "Add redirect_uri, state and a PKCE challenge to it", content: {application/json: {schema: {type: object, properties: {authorization_url: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: signIn
      summary: Get a session for a code, or for an ID token
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {code: {type: string}, code_verifier: {type: string}, redirect_uri: {type: string}, id_token: {type: string}, tenant: {type: string}, group: {type: string}}}}}
      responses:
        "200": {description: The session, content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}}
        default: {$ref: "#/components/responses/Error"}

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
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Admit a node, or end its draining (admin)
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
      responses:
        "200": {description: The node, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeNode
      summary: Forget a node that is drained or dead (admin)
      parameters: [{$ref: "#/components/parameters/key"}, {name: force, in: query, description: "Even a live storage node that is not drained, or a silent one while another host is silent too", schema: {type: boolean}}]
      responses: *done
  /v1/cluster/nodes/{node}/drain:
    parameters: [{$ref: "#/components/parameters/node"}]
    post: {operationId: drainNode, parameters: [{$ref: "#/components/parameters/key"}], summary: Have a node hand over its work and data (admin), responses: *done}
  /v1/cluster/zones:
    put:
      operationId: setZones
      parameters: [{$ref: "#/components/parameters/key"}]
      summary: Put hosts in zones (admin)
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [zones], properties: {zones: {type: object, description: Zones by host, additionalProperties: {type: string}}}}}}
      responses: *done
  /v1/cluster/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Make the cluster version of the build that every node runs active (admin)
      responses:
        "200": {description: The active version, content: {application/json: {schema: {type: object, required: [cluster_version], properties: {cluster_version: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/recovery:
    post:
      operationId: recoverLogs
      summary: Plan how the logs that wait could resume, and carry out what the body allows (admin)
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                vouch: {type: boolean, description: Your word that no log node that answers was restored from an old copy}
                accept_loss: {type: string, description: The loss of a plan that you have read}
                reconcile: {type: boolean, description: "Finish an accepted loss, if that is all that any log needs"}
                review:
                  type: object
                  description: Asks what is left to the operator once every log serves, and gives your word on it
                  properties:
                    confirm_retention: {type: boolean}
                    confirm_members: {type: boolean}
                    confirm_time: {type: boolean, description: "The log nodes' clocks are right, so retention may go by them"}
                    original_is_gone: {type: boolean, description: "No other cluster that has used the blob store will run again, so this one may take it over"}
                    end_replays: {type: boolean}
                    discard_given_up: {type: boolean}
      responses:
        "200": {description: The plan as it stood before, content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryPlan"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/proof:
    get:
      operationId: proveNode
      summary: Shows a caller who has the cluster file which node listens here, before it sends a token without TLS
      security: []
      parameters: [{name: nonce, in: query, schema: {type: string}}]
      responses:
        "204": {description: The proof is in the header Shardlog-Proof}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/condition:
    get:
      operationId: getCondition
      summary: Whether a node is ready, the share of the time in which it has lately not run, and a log node's spare memory, for its peers (admin)
      responses:
        "200": {description: Its condition, content: {application/json: {schema: {type: object, required: [ready, stalled]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/control:
    get:
      operationId: copyControlState
      summary: Any node's copy of the control state, for a node that cannot reach the control log (admin)
      parameters:
        - {name: after, in: query, schema: {type: integer}, description: The state is left empty unless its position is above this}
      responses:
        "200": {description: The copy, content: {application/json: {schema: {type: object, required: [position, state]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/zones:
    get:
      operationId: getZones
      summary: The hosts' zones as any node knows them, for its host's proxy (admin)
      responses:
        "200": {description: Zones by host, content: {application/json: {schema: {type: object, additionalProperties: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/members:
    get:
      operationId: getKnownMembers
      summary: The members as any node knows them, for its host's proxy (admin)
      responses:
        "200": {description: The members that were not removed, content: {application/json: {schema: {type: object, required: [members]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/histories:
    post:
      operationId: exchangeHistories
      summary: Raise the latest history of each log that a node which stores nothing knows of, and return the highest positions that it has seen, for other nodes (admin)
      requestBody: {required: true, content: {application/json: {schema: {type: object, additionalProperties: {type: integer}}}}}
      responses:
        "200": {description: By shard, content: {application/json: {schema: {type: object, additionalProperties: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/recovery:
    get:
      operationId: surveyLogNode
      summary: What a log node holds of each log, for the node that plans a recovery (admin)
      responses:
        "200": {description: The survey, content: {application/json: {schema: {type: object, required: [node, incarnation]}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recoverLogNode
      summary: A recovery plan's orders to one log node; 409 if it has restarted since its survey (admin)
      requestBody: {required: true, content: {application/json: {schema: {type: object, required: [incarnation]}}}}
      responses: *done
  /v1/node/version:
    put:
      operationId: raiseNodeVersion
      summary: Keep older builds out of any node's folder, as a step of finalizing an upgrade (admin)
      requestBody: {content: {application/json: {schema: {type: object, properties: {floor: {type: integer}}}}}}
      responses: *done
  /v1/node/listed:
    put:
      operationId: listNodes
      summary: Put joining or retired nodes in any node's cluster file (admin)
      requestBody: {content: {application/json: {schema: {type: object, properties: {nodes: {type: array, items: {type: object}}}}}}}
      responses:
        "200": {description: The file's joiners and retired nodes, content: {application/json: {schema: {type: object, properties: {nodes: {type: array, items: {type: object}}}}}}}
        default: {$ref: "#/components/responses/Error"}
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
    get: {operationId: metrics, summary: Any node's metrics, description: "On the public port, a caller from beyond loopback needs any token, and otherwise gets 401", security: [], responses: {"200": {description: For Prometheus, content: {text/plain: {}}}}}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    dataset: {name: dataset, in: path, required: true, schema: {$ref: "#/components/schemas/DatasetName"}}
    tenant: {name: tenant, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    rule: {name: rule, in: path, required: true, schema: {$ref: "#/components/schemas/RuleName"}}
    ifRevision:
      name: Shardlog-If-Revision
      in: header
      description: The header Shardlog-Revision of an earlier GET, or "none" to create. The call is 409 if it would replace or delete any other.
      schema: {type: string}
    node: {name: node, in: path, required: true, schema: {type: string}}
    key: {name: Idempotency-Key, in: header, description: Makes a resend safe. An empty one is refused., schema: {type: string, minLength: 1, maxLength: 128}}
    epoch: {name: Shardlog-Epoch, in: header, description: The epoch from an epoch_required error. It says that this is no harmful replay., schema: {type: string}}
    encoding: {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, identity]}}
  responses:
    Error:
      description: A refusal
      headers: {Retry-After: {description: With 429 and 503, schema: {type: integer}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Name: {type: string, pattern: "^[a-z_][a-z0-9_]{0,62}$"}
    DatasetName: {type: string, pattern: "^[a-z_][a-z0-9_.-]{0,62}$"}
    Strings: {type: array, items: {type: string}}
    Shards: {type: array, items: {type: integer}}
    Count: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Positions: {type: object, description: By shard, additionalProperties: {$ref: "#/components/schemas/Count"}}
    Scopes: {type: array, items: {type: string, enum: [ingest, query, edit, manage, admin]}}
    Datasets: {type: array, minItems: 1, maxItems: 32, items: {type: string}, description: "The only ones that exist for the token. Without it, all"}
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
                key_reused, key_expired, epoch_required, offset_mismatch, quota_exceeded, cancelled, query_too_large, numeric_overflow, over_limit, unavailable, shards_unavailable, timeout, internal]
            message: {type: string}
            missing_shards: {$ref: "#/components/schemas/Shards"}
            epoch: {type: string}
            new_fields: {type: array, items: {type: string}}
            first: {$ref: "#/components/schemas/Count"}
            next: {$ref: "#/components/schemas/Count"}
    RecoveryPlan:
      type: object
      required: [disks, waiting, short_of_replicas]
      properties:
        unwitnessed:
          type: object
          description: How late events expire, and what the log nodes' clocks show
          properties: {seconds: {type: integer}, now: {type: string, format: date-time}}
        held: {type: array, items: {type: object, properties: {tenant: {type: string}, dataset: {type: string}, retention: {type: string}}}}
        members_behind: {type: boolean}
        epoch: {type: string, description: Set during a replay period}
        given_up: {$ref: "#/components/schemas/Shards"}
        given_up_kept: {$ref: "#/components/schemas/Shards"}
        forgotten_tenants: {type: integer}
        unchecked_shards: {$ref: "#/components/schemas/Shards", description: "Shards that could not be asked for dropped tenants when reconcile let tenants' tokens work again"}
        unfinished_drops: {type: array, description: "Tenants whose drop only some shards have kept, until reconcile finishes it", items: {type: string}}
        disks:
          type: array
          items:
            type: object
            required: [node, replicas]
            properties: {node: {type: string}, silence: {type: string}, replicas: {type: object, description: By state, additionalProperties: {type: integer}}}
        waiting:
          type: array
          items:
            type: object
            required: [need, control, shards]
            properties:
              need: {type: string, enum: [time, vouching, loss, disk, reconciling]}
              control: {type: boolean}
              shards: {$ref: "#/components/schemas/Shards"}
              intact: {$ref: "#/components/schemas/Strings"}
              silent: {$ref: "#/components/schemas/Strings"}
              empty: {$ref: "#/components/schemas/Strings"}
              damaged: {$ref: "#/components/schemas/Strings"}
              vouched: {type: boolean, description: A majority has been vouched for already}
              source: {type: string}
              complete_until: {$ref: "#/components/schemas/Time"}
        short_of_replicas: {type: integer}
        outdated: {type: boolean, description: The disks that answer are known to lack committed records}
        running: {$ref: "#/components/schemas/Strings"}
        loss: {type: string}
        keyless:
          type: array
          description: With reconcile, once every log serves. Datasets that have got batches back without their keys
          items: {type: object, required: [tenant, dataset, until], properties: {tenant: {type: string}, dataset: {type: string}, until: {$ref: "#/components/schemas/Time"}}}
        lost_replacements:
          type: array
          description: Likewise. Datasets that have given up events for a replacement which is lost
          items: {type: object, required: [tenant, dataset], properties: {tenant: {type: string}, dataset: {type: string}}}
    RuleName: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$"}
    Labels: {type: object, additionalProperties: {type: string}}
    Values: {type: object, additionalProperties: {type: number}}
    Rule:
      type: object
      description: It has either sql or promql. The read-only properties come only from GET, except that the reply to a PUT has its warnings
      properties:
        name: {$ref: "#/components/schemas/RuleName"}
        sql: {type: string}
        promql: {type: string}
        dataset: {type: string, description: "What promql reads, by default metrics"}
        query_offset: {type: string, description: "How long before now promql is evaluated, by default 15s"}
        every: {type: string, default: 1m}
        for: {type: string, default: 0s}
        keep_firing_for: {type: string, description: How long an alert goes on firing once its row has gone}
        limit: {type: integer, minimum: 0, description: With more rows the rule is unknown}
        unknown_fields: {type: string, enum: ["null", error], default: error}
        erase_labels: {type: boolean, default: true, description: Erase the labels of deleted events from the history}
        weighted: {type: boolean, default: true, description: As in a query}
        labels: {$ref: "#/components/schemas/Labels"}
        annotations: {$ref: "#/components/schemas/Labels"}
        paused: {type: boolean, default: false}
        formerly_read: {type: array, readOnly: true, items: {type: string}, description: Datasets that only its earlier definitions read}
        notify:
          type: array
          maxItems: 16
          items:
            type: object
            required: [type]
            description: Replies have placeholders for its secrets. Sent back unchanged it keeps them
            properties:
              type: {type: string, enum: [webhook, alertmanager, slack, pagerduty]}
              url: {type: string, description: Optional only for pagerduty}
              routing_key: {type: string, description: Only for pagerduty}
        state: {type: string, readOnly: true, enum: [ok, pending, firing, unknown, paused]}
        error: {type: string, readOnly: true, description: Why the rule is unknown}
        evaluated_at: {type: string, format: date-time, nullable: true, readOnly: true}
        positions: {type: object, readOnly: true, additionalProperties: {$ref: "#/components/schemas/Count"}}
        warnings: {type: array, readOnly: true, items: {type: string}}
        alerts:
          type: array
          readOnly: true
          items:
            type: object
            properties: {labels: {$ref: "#/components/schemas/Labels"}, values: {$ref: "#/components/schemas/Values"}, state: {type: string, enum: [pending, firing]}, since: {$ref: "#/components/schemas/Time"}, silenced: {type: boolean}}
        alerts_omitted: {type: integer, readOnly: true, description: "In a list of rules, the number of alerts that there was no room for. Ask for the rule itself."}
        undelivered: {type: array, readOnly: true, items: {type: object, properties: {type: {type: string}, url: {type: string}, routing_key: {type: string}, changes: {type: integer}, error: {type: string}}}}
    Silence:
      type: object
      required: [match, until]
      properties:
        name: {$ref: "#/components/schemas/RuleName"}
        match: {$ref: "#/components/schemas/Labels"}
        until: {$ref: "#/components/schemas/Time"}
        comment: {type: string}
    Change:
      type: object
      required: [id, seq, tenant, rule, state, labels, values, now]
      properties:
        id: {type: string}
        seq: {$ref: "#/components/schemas/Count"}
        tenant: {type: string}
        rule: {type: string}
        state: {type: string, enum: [firing, resolved, unknown, known]}
        labels: {$ref: "#/components/schemas/Labels"}
        values: {$ref: "#/components/schemas/Values"}
        annotations: {$ref: "#/components/schemas/Labels"}
        now: {$ref: "#/components/schemas/Time"}
        positions: {$ref: "#/components/schemas/Positions"}
        error: {type: string}
        reason: {type: string, enum: [deleted, events_deleted, unverified, silence_ended, target_added, rollback, notice_ended]}
        silenced: {type: boolean, description: It was not sent}
        url: {type: string, description: The rule's page at that time}
        erased: {type: boolean, description: Labels that came from deleted events have been replaced}
    Receipt:
      type: object
      required: [events, shard, position, duplicate]
      properties: {events: {type: integer}, shard: {type: integer}, position: {$ref: "#/components/schemas/Count"}, duplicate: {type: boolean}}
    Query:
      type: object
      additionalProperties: false
      required: [sql]
      properties:
        sql: {type: string}
        allow_partial: {type: boolean}
        timeout: {type: string, example: 30s}
        result_cache: {type: boolean, default: true}
        unknown_fields: {type: string, enum: ["null", error], description: "If absent, only a name that is one edit or swap from a known field is an error"}
        now: {$ref: "#/components/schemas/Time"}
        priority: {type: string, enum: [normal, alert], default: normal, description: "With alert, the query goes first as a rule does, within the limit alert_queries_per_minute"}
        until_now: {type: boolean, default: false, description: Leaves out events whose time is after now()}
        weighted: {type: boolean, default: true, description: "If false, each event counts once in a dataset that has a weight"}
        instalments: {type: boolean, default: false, description: "Accepts answers for the newest events before the whole one. Not with the priority alert"}
    Instalment:
      type: object
      description: The answer for the events from since on, at the positions of the whole answer
      required: [since, instalment]
      properties:
        since: {$ref: "#/components/schemas/Time"}
        instalment: {$ref: "#/components/schemas/Answer"}
    Answer:
      type: object
      required: [columns, rows, positions, now, partial, missing_shards, warnings, stats]
      properties:
        columns:
          type: array
          items: {type: object, required: [name, type], properties: {name: {type: string}, type: {type: string, enum: [time, string, number, boolean, mixed]}, interval: {type: boolean, description: Its strings are intervals}}}
        rows: {type: array, items: {type: array, items: {nullable: true}}}
        positions: {$ref: "#/components/schemas/Positions"}
        expired: {$ref: "#/components/schemas/Expired"}
        shards_by_dataset:
          type: object
          description: Present if the statement read several datasets
          additionalProperties: {$ref: "#/components/schemas/Shards"}
        expired_by_dataset:
          type: object
          description: Takes the place of expired if the statement read several datasets
          additionalProperties: {$ref: "#/components/schemas/Expired"}
        now: {$ref: "#/components/schemas/Time"}
        partial: {type: boolean}
        weighted: {type: boolean, description: Present if events were counted by their weights}
        missing_shards: {$ref: "#/components/schemas/Shards"}
        warnings: {$ref: "#/components/schemas/Strings"}
        stats: {type: object, required: [rows_scanned, blocks_scanned, blocks_cached, elapsed_ms], additionalProperties: {type: number}}
    Expired:
      type: object
      description: The latest retention delete, by shard
      additionalProperties: {type: object, properties: {position: {$ref: "#/components/schemas/Count"}, before: {$ref: "#/components/schemas/Time"}}}
    Settings:
      type: object
      additionalProperties: false
      properties:
        partitions: {type: integer, minimum: 1, maximum: 8192, description: A power of two}
        retention: {type: string, description: A duration such as 336h or "forever"}
        autoscale: {type: boolean}
        erase_within: {type: string, description: "How long deleted events may stay on the disks: 168h at first, and 10m at least"}
        equal_requests: {type: string, enum: [refuse, keep], description: "What becomes of a shipper's request that has the bytes of an earlier one, and nothing to show that it is a retry: refuse at first"}
        derived: {type: object, additionalProperties: {type: string}, description: Names and their SQL expressions. It replaces all of them}
        weight: {type: string, description: "The field that says how many times each event counts, or empty for none"}
        create: {type: boolean, default: true, description: "If false, a dataset that does not exist is 404"}
    Dataset:
      type: object
      description: Only GET gives more than the settings.
      required: [name, partitions, retention, autoscale, erase_within]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        partitions: {type: integer}
        retention: {type: string}
        autoscale: {type: boolean}
        erase_within: {type: string}
        equal_requests: {type: string, enum: [keep], description: Absent if they are refused}
        derived: {type: object, additionalProperties: {type: string}}
        weight: {type: string}
        warning: {type: string, description: From a PUT that leaves more partitions than the cluster has shards}
        shards: {$ref: "#/components/schemas/Shards"}
        fields: {type: array, items: {type: object, properties: {name: {type: string}, types: {$ref: "#/components/schemas/Strings"}}}}
        blocks: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
    Limits:
      type: object
      description: See quotas.md. In a change, 0 restores the default.
      additionalProperties: false
      properties:
        events_per_second: {$ref: "#/components/schemas/Count"}
        concurrent_queries: {$ref: "#/components/schemas/Count"}
        query_memory_bytes: {$ref: "#/components/schemas/Count"}
        batches_per_second: {$ref: "#/components/schemas/Count"}
        value_bytes: {$ref: "#/components/schemas/Count"}
        datasets: {$ref: "#/components/schemas/Count"}
        dataset_names: {$ref: "#/components/schemas/Count"}
        partitions: {$ref: "#/components/schemas/Count"}
        field_names: {$ref: "#/components/schemas/Count"}
        field_bytes: {$ref: "#/components/schemas/Count"}
        dataset_changes_per_minute: {$ref: "#/components/schemas/Count"}
        deletes_per_second: {$ref: "#/components/schemas/Count"}
        deletes_at_once: {$ref: "#/components/schemas/Count"}
        delete_condition_bytes: {$ref: "#/components/schemas/Count"}
        pending_deletes: {$ref: "#/components/schemas/Count"}
        pending_delete_bytes: {$ref: "#/components/schemas/Count"}
        alert_rules: {$ref: "#/components/schemas/Count"}
        alerts_per_rule: {$ref: "#/components/schemas/Count"}
        alert_rule_bytes: {$ref: "#/components/schemas/Count"}
        alert_evaluations_per_minute: {$ref: "#/components/schemas/Count"}
        dashboards: {$ref: "#/components/schemas/Count"}
        alert_state_bytes: {$ref: "#/components/schemas/Count"}
        stored_bytes: {$ref: "#/components/schemas/Count"}
        partitions_used: {$ref: "#/components/schemas/Count"}
        alert_queries_per_minute: {$ref: "#/components/schemas/Count"}
        query_series: {$ref: "#/components/schemas/Count"}
        query_samples: {$ref: "#/components/schemas/Count"}
        remembered_keys: {$ref: "#/components/schemas/Count"}
        sources: {$ref: "#/components/schemas/Count"}
        dashboard_bytes: {$ref: "#/components/schemas/Count"}
        definition_changes_per_minute: {$ref: "#/components/schemas/Count"}
    Tenant:
      type: object
      required: [name, limits]
      properties: {name: {$ref: "#/components/schemas/Name"}, limits: {$ref: "#/components/schemas/Limits"}, limits_in_force: {$ref: "#/components/schemas/Limits"}}
    Token:
      type: object
      required: [id, scopes]
      properties: &token
        id: {type: string}
        token: {type: string}
        tenant: {type: string}
        scopes: {$ref: "#/components/schemas/Scopes"}
        datasets: {$ref: "#/components/schemas/Datasets"}
        name: {type: string}
        person: {type: string, description: Who signed in}
        maker: {type: string, description: The id of the token that made it}
        made_by: {type: string, description: The person whom it comes from}
        limits: {type: object, description: "In /v1/me, the tenant's alerts_per_rule and alert_state_bytes", additionalProperties: {type: integer}}
        created: {$ref: "#/components/schemas/Time"}
        expires: {$ref: "#/components/schemas/Time"}
    Session:
      type: object
      description: A token, or else the roles to choose from
      properties:
        <<: *token
        id_token: {type: string}
        roles: {type: array, items: {type: object, properties: {tenant: {type: string}, groups: {type: array, items: {type: string}}, scopes: {$ref: "#/components/schemas/Scopes"}, datasets: {$ref: "#/components/schemas/Datasets"}}}}
    Group:
      type: object
      required: [scopes]
      properties: {name: {type: string, readOnly: true}, expires: {type: string, format: date-time, readOnly: true}, afterwards: {type: object, readOnly: true, description: The rights that it keeps then, properties: {scopes: {$ref: "#/components/schemas/Scopes"}, datasets: {$ref: "#/components/schemas/Datasets"}}}, scopes: {$ref: "#/components/schemas/Scopes"}, datasets: {$ref: "#/components/schemas/Datasets"}}
    Member:
      type: object
      required: [role, host, http]
      properties: &member
        name: {type: string}
        role: {type: string, enum: [log, blob, ingest, query, compactor, retention]}
        host: {type: string}
        zone: {type: string}
        http: {type: string}
        rpc: {type: string}
        postgres: {type: string}
    NodeStatus:
      type: object
      required: [ready]
      properties: &status
        ready: {type: boolean}
        problem: {type: string}
        warning: {type: string}
        versions: {type: object, description: The cluster versions that the node speaks, properties: {oldest: {type: integer}, latest: {type: integer}, floor: {type: integer}}}
        view_age_seconds: {type: number, description: How long ago the control log last confirmed the node's view of it}
        detail: {type: object, description: A storage node's account of itself}
        vitals: {type: object, additionalProperties: {type: number}}
    Cluster:
      type: object
      required: [shards, replicas, nodes]
      properties:
        shards: {type: integer}
        replicas: {type: integer}
        cluster_version: {type: integer}
        control_problem: {type: string}
        zone_risk: {type: string, description: Why a cluster that has zones would not survive the loss of one}
        nodes: {type: array, items: {type: object, properties: {<<: [*member, *status], status: {type: string, enum: [active, draining]}, unsafe: {type: string, description: Why no storage node should be taken away yet}}}}
