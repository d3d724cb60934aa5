# Bug 415: One valid card in 113,000 was refused

**Found by** A test that failed once in CI with a fresh card. That card is gone, so it is an inference that this bug was the cause.

**How it showed.** `ParseCard` refused a card that a desk had just printed, however it was copied, so no source could use it. The next day's card worked. `FindCard` and `BareCard` could return a shortened card with no error.

**Cause.** The parser found a card's end by trying every length, and stopped at the first that was followed by its 4-byte checksum. A card has 37,914 bytes, so a shorter part matches by chance in 37,909 of 2³² cards. A fast scan of the checksums of 1,024,000 cards with fresh identities found 8 such cards, where 9 were expected, and the parser refused each. By calculation, one invitation in 77 million had the same fault.

**Fix.** The parser first tries the length that this version's format gives. The format is unchanged. Taking the last match would be wrong, because words after an invitation would add false matches.

**Tests.** `convo/card_end_test.go` has a card whose false end is at byte 18,479, and failed before the fix. After the fix, a search of 200 processor-seconds put 62,987 cards with fresh identities and 8,767,906 invitations through the parser, bare, wrapped, in lower case and before a network's marker. None was refused. The old parser would have passed that search more often than not, so it shows only that no commoner fault is left.

**Cost.** None.
