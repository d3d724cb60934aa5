# Bug 891: Whoever has a conversation with a desk can test a seized locator

**Open.** Its test is `table.TestBugAnotherSourceOfTheDeskCanTestALocator`.

**Found by** a model, while it wrote the argument for [bug 890](bug-890-pilots-show-a-source.md).

**How it shows.** The adversary sends k tips, which the desk accepts, and so knows k rows of each block. It then seizes a reader's storage, and calculates that locator's row in each head. A reader's random locator meets one of the k rows in k of R heads, where R is the number of rows. A source's never does.
In the test, with 4 conversations and 100 heads of 256 rows, 20 readers' locators met them 29 times, and 20 sources' never. With 10 conversations, a week of hourly heads of 256 rows clears all but one reader in 800. With 4,096 rows it takes 16 times as long.
Seized sources' locators serve as well as the adversary's own.

**Cause.** A locked reader must find its row in every future block, so whoever copies its storage can too. And each row has one owner.

**What was considered.** No choice of pilots helps, since the leak is the very property for which they are chosen.

| option | why not |
|---|---|
| Let conversations collide at the natural rate, and leave one out. | Answers would be late, and the adversary would see its own row go missing just when it meets the seized locator. |
| Replace the locator by its hash in each issue. | That protects past heads only, and changes the protocol. |
| Keep the locator inside the vault, and read only while it is open. | A source would have to unlock before the visit's read, or wait up to four hours for the next. |
| Let several conversations share a bucket of cells, which is read whole. | Locators then meet at nearly the natural rate, so this is the likely fix. It changes the protocol, and multiplies the size of a read. |

Removing the conversation takes its locator out of the storage.
