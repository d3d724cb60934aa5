# Bug 916: the site misjudged phones in four ways

**Fixed,** as far as stand-ins show. Nobody has run the site on a phone.

**Found by** an independent tester, a model, mostly by reading WebKit's and Chromium's sources and documents.

| how it showed, and why | fix |
|---|---|
| A wake lock that was refused or released was never asked for again, because the refusal was kept in its place. WebKit refuses the first unless a touch is recent. | The page asks again every second, takes and releases one at each submitted form, and tells the source while it has none. |
| On an iPhone's home screen the page never asked for persistent storage, because it matches `fullscreen` there and not `standalone`. | It accepts both, and `navigator.standalone`. It warns of eviction unless the browser has promised persistence. |
| Safari erases a site's data after a week without a tap. The page spoke of a visit, and only of iPhones. | The page and the guide say so. A page cannot prevent it. The mark that the page is turned off goes too. |
| A phone keeps a picture of a tab that is left, with the tip in it. | Everything but the first screen turns invisible when the page is hidden, and on a touch screen already when it loses the focus. That may come too late, so the page also says to lock first. |

**Test.** `site.TestThePageKeepsAPhoneAwakeAndItsVaultAndItsSecrets`.

**Cost.** On a split screen, the page is blank until it is touched.

An independent tester, a model, then tried the blank page with an emulated touch screen, and found [bug 920](bug-920-a-tap-on-a-blank-page.md).
