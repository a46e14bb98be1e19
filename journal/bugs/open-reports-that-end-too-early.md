# Open: reports that get 40001 when an instance goes

**Who found them.** Independent tests of 0.6.0, with a long history, with a record of requests, and of the connectors. No row is wrong. No fix has been tried yet.

| how it shows | cause | the fix that is planned |
|---|---|---|
| An instance is drained as two others begin reports. One of the two dies later, and the other's report ends. | The dead one had inherited the before-images, and shipped them, but a shipment does not say whom it speaks for. | Ship the predecessors too. |
| An instance dies within 0.1 s of its first commit. | The report's instance subscribes to a newcomer only at its next review. | A member logs before-images from its first commit. |
| A snapshot was imported on another instance than its exporter's, which is then drained. | The importer has only a loan, and a drain hands no loan over. | Let the importer become an opener of the same cut. |

**Tests.** The two in the instance's `outlasting`, and `replicas::known_issue_an_imported_snapshot_outlasts_its_exporters_instance`.
