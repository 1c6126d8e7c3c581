# The hurricane of 40,000, with 0.7 and 0.8 on the same machines

## The question

Does 0.8 meet the hurricane's targets at full size, apart from the luck of the hosts? A quarter of rented machines are slow, and which ones differs with each rental, so bf5794b4 and the new version play the same scenario on the same machines.

One machine holds 1,280 processes, with a sixth of the landmarks, an undivided directory and eight hamlets. The simulator charges nothing for a start or for a disk that 320 nodes share. [Smaller fleets have passed](real-hurricanes.md) just before 40,000 failed. So it takes 1,000 cores, as 125 machines of eight.
Three such machines first try the commands, one of them with a capped disk, which one machine cannot have beside sound ones.

## The repeat

**The question:** the first run showed false stubs on the mainland, and hamlets that got no mail for half a minute. With those faults mended, is any letter still late? They showed at no smaller size, so it is the same run again, with 0.8 alone.
