# Four promises that 0.4.0 had loosened

| promise | what was wrong | not taken | chosen |
|---|---|---|---|
| P41: a drain leaves no outcome unknown | A routine that had committed got 08007, although the instance knew how far it had come. | Letting it finish: it may never. 57P03: clients send that again, and would repeat the first parts. | 57014, as after a timeout, with the number of its commits. A failure still gives 08007. |
| P28: `DELETE` works on full disks | The change log of a delete of all rows, or of one row by row, could not use the headroom. And no headroom fits every log. | Sending `TRUNCATE`: it fits only a delete of all rows, and a subscriber may treat it otherwise. | The log uses the headroom. If every way fails, the statement runs once more with a part that has no bytes. A slot that comes to that is lost, as it soon would be on such disks. A member of 0.4.0 gives XX001 there. |
| An archive can be begun | Slots could fill the register's block. | A larger register is a new format. | Slots leave room for two readers with the longest names. |
| P232: a late listener gets 54000 | A busy one was closed as if by the administrator. | | It is closed with its own error. |
